package org.tallyway.cli.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.runtime.json.Json;

class WatchCoverTest {
  @Test
  void aMirrorThatIsBehindOrHasGivenEntriesUpDoesNotHoldTheLane() {
    assertThat(holdsNine("{\"mirrored_windows\": 9}")).isTrue();
    assertThat(holdsNine("{\"mirrored_windows\": 8}")).isFalse();
    assertThat(holdsNine("{\"mirrored_windows\": 9, \"lacks_entries\": true}")).isFalse();
  }

  private static boolean holdsNine(String report) {
    return WatchCover.holdsAllOf(9, Json.parse(report.getBytes(UTF_8)));
  }
}
