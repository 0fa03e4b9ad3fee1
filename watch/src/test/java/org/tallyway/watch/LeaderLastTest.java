package org.tallyway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.watch.mirror.LeaderLast;

class LeaderLastTest {
  private static final int PAGE = 256;
  private static final int PAGES_BETWEEN_QUESTIONS = 64;

  private final Rig rig = new Rig(1);
  private final LeaderLast leaderLast = new LeaderLast(rig.clock.newLoop()::nanoTime);
  private final ArchiveApi leader = source("leader", true);
  private final ArchiveApi follower = source("follower", false);
  private int questions;

  @BeforeEach
  void sealTwoWindows() {
    for (int window = 0; window < 2; window++) {
      for (int i = 0; i < PAGE; i++) {
        var _ = rig.log.decide(i % Rig.ACCOUNTS);
      }
      rig.log.seal();
    }
    rig.run(2);
  }

  @Test
  void aFollowerIsAskedSeldomAndNeverPutOff() {
    for (int page = 0; page < 3 * PAGES_BETWEEN_QUESTIONS; page++) {
      assertThat(gives(follower, 0)).isTrue();
    }
    assertThat(questions).isEqualTo(3);
  }

  @Test
  void aLeaderThatHasServedMuchGivesEachWindowOnlyAfterTheOthersHadTheirChance() {
    for (int page = 0; page < PAGES_BETWEEN_QUESTIONS; page++) {
      assertThat(gives(leader, 0)).isTrue();
    }

    assertThat(gives(leader, 0)).isFalse();
    assertThat(gives(follower, 0)).isTrue();
    rig.clock.runFor(Duration.ofMillis(250));
    assertThat(gives(leader, 0)).isTrue();
    assertThat(gives(leader, 1)).isFalse();
  }

  @Test
  void aFormerLeaderIsASourceAgainAfterAMinute() {
    for (int page = 0; page < PAGES_BETWEEN_QUESTIONS; page++) {
      assertThat(gives(leader, 0)).isTrue();
    }

    rig.run(60);

    assertThat(gives(leader, 1)).isTrue();
  }

  private boolean gives(ArchiveApi source, long window) {
    return source.entries(rig.log.archive.record(window).orElseThrow(), 0, PAGE).join().isPresent();
  }

  private ArchiveApi source(String name, boolean leads) {
    return leaderLast.source(
        name,
        rig.servers.getFirst(),
        () -> {
          questions++;
          return completedFuture(leads);
        });
  }
}
