package org.tallyway.cli.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.sandbox.cluster.GroupState;
import org.tallyway.sandbox.cluster.GroupState.Member;

class KeyCommandTest {
  private final GroupState lane =
      new GroupState(
          List.of(
              new Member("log-a", true, true, List.of("log-a", "log-b", "log-c")),
              new Member("log-b", true, false, List.of("log-a", "log-b", "log-c")),
              new Member("log-c", false, false, List.of()),
              new Member("log-d", false, false, List.of())));

  @Test
  void aRemovedReplicaThatHoldsUpARotationIsNamedAsSuch() {
    assertThat(adviceFor("log-c", "log-d"))
        .contains("gives no vote to log-d:", "drop it from the trust file");
    assertThat(adviceFor("log-c")).startsWith("Copy the files").doesNotContain("trust file");
  }

  private String adviceFor(String... lacking) {
    return KeyCommand.Rotate.adviceFor(List.of(lacking), List.of(lane), Path.of("signing"));
  }
}
