package org.tallyway.replication.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.replication.restart.SafeRestartTest.heals;
import static org.tallyway.replication.restart.SafeRestartTest.pick;
import static org.tallyway.replication.restart.SafeRestartTest.play;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.restart.ToyGroup.Flaw;

/** Roll calls that do without one voter, which may be running. One disk at a time may be old. */
class ShortRoundTest {
  private static final int RUNS = Integer.getInteger("tallyway.restart.runs", 3_000);
  private static final int STEPS = 40;

  /** In turn: the absent node holds a forgotten vote; it holds a forgotten acknowledgement. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "elect 0 ; elect 0 1; rollback 1; call 1 234; call 1 234; late 4 0; elect 2 13; elect 2 13",
        "elect 0 1234; send 0 1; rollback 1; call 1 234; call 1 234; send 0 4; elect 2 13; elect 2 13"
      })
  void anAbsentNodeThatRunsCanUseNothingThatAnOldDiskHasForgotten(String schedule) {
    ToyGroup group = new ToyGroup(5, true).inHaste();
    play(group, schedule);
    assertThat(heals(group, group.everyone())).isTrue();
    assertThatThrownBy(() -> play(new ToyGroup(5, false), schedule))
        .isInstanceOf(ToyGroup.Broken.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void noScheduleLosesAnEntryOrOutlastsAPowerCutThatOneNodeDoesNotSurvive(int size) {
    for (int seed = 0; seed < RUNS; seed++) {
      ToyGroup group = wander(size, Flaw.NONE, seed);
      group.everyone().forEach(id -> group.restart(id, -1));
      int absent = seed % size;
      List<Integer> rest = group.everyone().stream().filter(id -> id != absent).toList();
      assertThat(heals(group, rest)).as("seed %d", seed).isTrue();
      assertThat(heals(group, group.everyone())).as("seed %d", seed).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FENCE_NOT_KEPT", "TWO_OLD_DISKS"})
  void theSameSearchBreaksAWeakerRule(Flaw flaw) {
    assertThatThrownBy(() -> IntStream.range(0, RUNS).forEach(seed -> wander(5, flaw, seed)))
        .isInstanceOf(ToyGroup.Broken.class);
  }

  @Test
  void aBareMajorityStillWaits() {
    for (int size = 3; size <= 5; size++) {
      ToyGroup group = new ToyGroup(size, true).inHaste();
      group.everyone().forEach(id -> group.restart(id, -1));
      assertThat(heals(group, group.everyone().subList(0, size / 2 + 1))).isFalse();
    }
  }

  private static ToyGroup wander(int size, Flaw flaw, long seed) {
    ToyGroup group = new ToyGroup(size, true, flaw).inHaste();
    var random = new SplittableRandom(seed);
    int busy = 0;
    List<Integer> reached = List.of();
    for (int step = 0; step < STEPS; step++) {
      boolean hold = random.nextInt(8) == 0;
      int anyone = random.nextInt(size);
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> {
          busy = anyone;
          reached = some(group, busy, random);
          group.elect(busy, reached, hold);
        }
        case 3, 4, 5 -> {
          busy = pick(group, group::leads, random);
          reached = some(group, busy, random);
          group.replicate(busy, random.nextBoolean(), reached, hold);
        }
        case 6 -> group.deliverLate(anyone, group.everyone(), random.nextInt(4));
        case 7 -> group.restart(anyone, random.nextInt(-3, 1));
        default -> forget(group, reached, random.nextInt(4) == 0 ? anyone : busy, random);
      }
    }
    return group;
  }

  /**
   * Takes back the disks that have just answered, as far as the bound allows, and calls the roll.
   */
  private static void forget(
      ToyGroup group, List<Integer> nodes, int absent, RandomGenerator random) {
    nodes.forEach(node -> group.restart(node, random.nextInt(-3, -1)));
    List<Integer> rest = group.everyone().stream().filter(id -> id != absent).toList();
    for (int call = random.nextInt(1, 8); call > 0; call--) {
      group.callRoll(pick(group, id -> !group.serves(id), random), rest, random.nextInt(8) == 0);
    }
    // What the absent node sent before now reaches one more, and the rest hold an election.
    int last = rest.get(random.nextInt(rest.size()));
    group.deliverLate(last, List.of(absent), random.nextInt(2));
    List<Integer> voters = rest.stream().filter(id -> id != last).toList();
    int candidate = voters.get(random.nextInt(voters.size()));
    for (int bid = random.nextInt(3); bid > 0; bid--) {
      group.elect(candidate, voters, false);
    }
  }

  /** Most often just enough other nodes for a majority, or one too few. */
  private static List<Integer> some(ToyGroup group, int self, RandomGenerator random) {
    List<Integer> others = new ArrayList<>(group.everyone());
    others.removeIf(other -> other == self);
    Collections.shuffle(others, random);
    int bare = group.everyone().size() / 2;
    return others.subList(0, random.nextInt(4) == 0 ? others.size() : bare - random.nextInt(2));
  }
}
