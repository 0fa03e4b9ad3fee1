package org.tallyway.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;

class StorePlanTest {
  private static final StoreUrl A = StoreUrl.parse("https://a.example/log?region=eu-1&profile=a");
  private static final StoreUrl B = StoreUrl.parse("http://[::1]:9000/log");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "s3://bucket",
        "http://host",
        "http://host/",
        "http://host/UPPER",
        "http://host:99999/log",
        "http://key:hunter2@host/log",
        "http://host/log?secret=hunter2",
        "http://host/log/../x",
        "http://host/log?region=a&region=b",
        "http://host/log/folder",
        "http://host/log#x",
        "http://ho st/log"
      })
  void aBadUrlIsRefusedWithoutBeingRepeated(String url) {
    assertThatThrownBy(() -> StoreUrl.parse(url))
        .isInstanceOf(InvalidException.class)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void aPlanRemembersTheStoresThatItLeftOut() {
    StorePlan plan = StorePlan.NONE.changedTo(List.of(A, B), true).changedTo(List.of(B), false);
    assertThat(Decoder.parse(plan.toBytes(), StorePlan::decode))
        .isEqualTo(new StorePlan(2, List.of(B), false, List.of(A)));
  }

  @Test
  void localCopiesCannotBeDroppedForOneServer() {
    for (var stores :
        List.of(List.of(A), List.of(A, StoreUrl.parse("https://A.example:443/other")))) {
      assertThatThrownBy(() -> StorePlan.NONE.changedTo(stores, true))
          .hasMessageContaining("different servers");
    }
  }

  @Test
  void localCopiesCannotBeDroppedForBucketsThatMayShareAServerUnseen() {
    var stores = List.of(A, StoreUrl.parse("https://alias-of-a.example/other"));
    assertThat(StorePlan.NONE.changedTo(stores, false).stores()).isEqualTo(stores);
    assertThatThrownBy(() -> StorePlan.NONE.changedTo(stores, true))
        .hasMessageContaining("same name");
  }
}
