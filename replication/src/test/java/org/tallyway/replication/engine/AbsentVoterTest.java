package org.tallyway.replication.engine;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.runtime.Loop;

/**
 * Power cuts under load, in which the newest commands have only three holders: one stays away, and
 * one is restored to before them. The absent one may run on, and comes back at any moment.
 */
class AbsentVoterTest {
  private static final int CUTS = 3;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tallyway.absent.runs", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nothingConfirmedIsLostAndTheFourGoOnAlone(long seed) {
    Rig rig = Rig.running(5, seed);
    rig.openTimes = () -> upTo(rig, rig.random.nextBoolean() ? 1 : 2500);
    rig.onStart =
        life -> {
          life.syncTime = upTo(rig, 40).plusMillis(1);
          boolean sameMachine = rig.random.nextBoolean();
          life.loop.execute(() -> life.replica.allowOneAbsent(sameMachine, false));
          life.loop.schedule(upTo(rig, 1500), () -> life.replica.allowOneAbsent(sameMachine, true));
        };
    rig.commit(5);
    for (int cut = 0; cut < CUTS; cut++) {
      Loop.Timer load =
          rig.clock
              .newLoop()
              .every(Duration.ofMillis(20), () -> rig.leaders().forEach(rig::submit));
      cutPower(rig);
      load.cancel();
      rig.clock.runFor(Duration.ofSeconds(3));
      rig.assertAllHoldEverything();
    }
  }

  private static void cutPower(Rig rig) {
    List<String> order = new ArrayList<>(rig.followers());
    Collections.shuffle(order, rig.random);
    order.add(rig.random.nextInt(3), rig.awaitLeader().name);
    String absent = order.getFirst();
    List<String> rest = order.subList(1, 5);

    Path backup = rig.backUp(rest.getFirst());
    rig.isolate(rest.get(2), rest.get(3));
    rig.clock.runFor(upTo(rig, 400));
    rest.forEach(name -> end(rig, name));
    rig.restore(rest.getFirst(), backup);
    switch (rig.random.nextInt(3)) {
      case 0 -> end(rig, absent);
      case 1 -> rig.life(absent).loop.pause();
      default -> {}
    }
    rig.isolate(absent);
    rest.forEach(rig::start);

    for (int again = rig.random.nextInt(3); again > 0; again--) {
      rig.clock.runFor(upTo(rig, 2500));
      // A few end again, perhaps halfway through the roll call.
      boolean hasServed = rest.stream().anyMatch(name -> rig.life(name).replica.serving());
      for (String name : rest) {
        if (hasServed || rig.random.nextBoolean()) {
          end(rig, name);
          rig.start(name);
        }
      }
    }
    if (rig.random.nextBoolean()) {
      rig.await("the four serve", () -> rest.stream().allMatch(n -> rig.life(n).replica.serving()));
    } else {
      rig.clock.runFor(upTo(rig, 2500));
    }

    // It is first back only for the two that lack the newest commands.
    List<String> apart = rest.subList(0, 2);
    rig.network.setReachable(
        (from, to) ->
            !(from.equals(absent) && apart.contains(to))
                && !(to.equals(absent) && apart.contains(from)));
    Life late = rig.lives.containsKey(absent) ? rig.life(absent) : rig.start(absent);
    late.loop.resume();
    rig.clock.runFor(upTo(rig, 2000));
    rig.heal();
    rig.awaitAllServing();
  }

  private static void end(Rig rig, String name) {
    if (rig.random.nextInt(3) == 0) {
      rig.killProcess(name);
    } else {
      rig.kill(name);
    }
  }

  private static Duration upTo(Rig rig, int millis) {
    return Duration.ofMillis(rig.random.nextInt(millis));
  }
}
