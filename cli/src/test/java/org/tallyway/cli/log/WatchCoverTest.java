package org.tallyway.cli.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

class WatchCoverTest {
  @Test
  void aMirrorThatIsBehindOrHasGivenEntriesUpDoesNotHoldTheLane() {
    assertThat(holdsNine("{\"mirrored_windows\": 9}")).isTrue();
    assertThat(holdsNine("{\"mirrored_windows\": 8}")).isFalse();
    assertThat(holdsNine("{\"mirrored_windows\": 9, \"lacks_entries\": true}")).isFalse();
  }

  @Test
  void anOlderWatchHoldsTheLaneOnlyIfItsVouchExcludesNothing() {
    assertThat(holdsNine(olderReport(List.of()))).isTrue();
    assertThat(holdsNine(olderReport(List.of(new Vouch.Span(3, 3))))).isFalse();
  }

  @Test
  void aWatchThatIsCutOffFromTheBoardCanAnswerNoDemand() {
    assertThat(WatchCover.hearsBoard(Json.parse("{\"hears_board\": false}".getBytes(UTF_8))))
        .isFalse();
    assertThat(WatchCover.hearsBoard(Json.parse("{}".getBytes(UTF_8)))).isTrue();
  }

  @Test
  void anOlderWatchCoversOnlyALaneThatHasNotPledgedToDeliver() {
    JsonValue older = Json.parse(olderReport(List.of()).getBytes(UTF_8));
    Optional<ReachReport> pledged = Optional.of(new ReachReport(true, 0, 0, List.of()));
    assertTrue(
        WatchCover.followsPledge(older, Optional.of(new ReachReport(false, 0, 0, List.of()))));
    assertFalse(WatchCover.followsPledge(older, pledged));
    assertTrue(
        WatchCover.followsPledge(Json.parse("{\"delivers\": true}".getBytes(UTF_8)), pledged));
  }

  private static String olderReport(List<Vouch.Span> excluded) {
    var vouch = new Vouch(0, 8, Hash.ZERO, Hash.ZERO, excluded);
    var signed = new Signed<>(vouch, SigningKey.generate(new Random(1)).sign(new byte[0]));
    return "{\"mirrored_windows\": 9, \"vouch\": {\"signed\": \"%s\"}}"
        .formatted(Bytes.wrap(signed.toBytes()).base64());
  }

  private static boolean holdsNine(String report) {
    return WatchCover.holdsAllOf(9, Json.parse(report.getBytes(UTF_8)));
  }
}
