package org.tallyway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditEventsTest {
  /** The last page is empty, and so says nothing of a gap that an earlier one showed. */
  @ParameterizedTest
  @CsvSource({
    "pause, false, true, 0, Go on with --after c1",
    "pause, false, false, 3, gave no answer",
    "resume_shard, false, true, 3, was rolled back",
    "pause, true, true, 3, old signing key"
  })
  void aFeedThatMayLackAnythingExitsWith3(
      String action,
      boolean keyMissing,
      boolean complete,
      int exit,
      String words,
      @TempDir Path dir)
      throws IOException {
    String act =
        "{\"caller\": \"ana\", \"action\": \"%s\", \"at_ms\": 1, \"reason\": \"\"%s}"
            .formatted(action, keyMissing ? ", \"key_missing\": true" : "");
    String said =
        StandInLog.run(
            exit,
            dir,
            target ->
                "{\"events\": [%s], \"next\": \"c1\", \"complete\": %s}"
                    .formatted(target.contains("c1") ? "" : act, complete),
            "audit-events");
    assertThat(said).contains(words);
  }
}
