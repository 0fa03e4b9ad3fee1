package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

class DoorTest {
  private static final int CALL_BYTES = 64 << 10;

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop front = clock.newLoop();
  private final SimulatedLoop replica = clock.newLoop();
  private final Door door = new Door(front, replica);
  private final List<String> entered = new ArrayList<>();
  private final List<String> declined = new ArrayList<>();
  private int inside;
  private int mostInside;

  private void offer(String name, boolean urgent, Duration commit) {
    offer(name, urgent, Optional.empty(), commit);
  }

  private void offer(String name, boolean urgent, Optional<SlotId> first, Duration commit) {
    var request =
        new RpcRequest() {
          @Override
          public String caller() {
            return name;
          }

          @Override
          public Role callerRole() {
            return Role.GATEWAY;
          }

          @Override
          public byte[] body() {
            return new byte[CALL_BYTES];
          }

          @Override
          public void reply(byte[] body) {}

          @Override
          public void decline(String why) {
            declined.add(name);
            first.ifPresent(_ -> offer(name, urgent, first, commit));
          }
        };
    Consumer<RpcRequest> handler =
        call -> {
          entered.add(name);
          mostInside = Math.max(mostInside, ++inside);
          replica.schedule(
              commit,
              () -> {
                inside--;
                call.reply(new byte[1]);
              });
        };
    front.execute(() -> door.take(request, urgent, first, handler));
  }

  @Test
  void aSlowDiskGetsAllTheRoomThatItsLoadNeeds() {
    for (int i = 0; i < 400; i++) {
      offer("call", true, Duration.ofMillis(500));
      clock.runFor(Duration.ofMillis(10));
    }
    clock.runFor(Duration.ofSeconds(1));

    assertThat(entered).hasSize(400);
    assertThat(declined).isEmpty();
  }

  @Test
  void aLoopWithLongTurnsGetsLittleAtATimeAndNothingThatHasGrownOld() {
    IntStream.range(0, 200).forEach(i -> offer("call " + i, true, Duration.ZERO));
    for (int turn = 0; turn < 50; turn++) {
      replica.pause();
      clock.runFor(Duration.ofMillis(200));
      replica.resume();
      int before = entered.size();
      clock.runUntil(() -> entered.size() > before && inside == 0, Duration.ofMillis(1));
    }

    assertThat(mostInside).isLessThanOrEqualTo((int) (Door.LEAST_BYTES / CALL_BYTES));
    assertThat(entered.size()).isBetween(30, 100);
    assertThat(Stream.concat(entered.stream(), declined.stream()))
        .containsExactlyElementsOf(IntStream.range(0, 200).mapToObj(i -> "call " + i).toList());
  }

  @Test
  void claimsThatAreTurnedAwayAndComeAgainAreNotOvertaken() {
    for (int turn = 0; turn < 400 && entered.size() < 400; turn++) {
      replica.pause();
      for (int i = 0; i < 10 && turn < 40; i++) {
        int slot = 10 * turn + i;
        offer("" + slot, true, Optional.of(new SlotId(0, slot)), Duration.ZERO);
      }
      clock.runFor(Duration.ofMillis(200));
      replica.resume();
      int before = entered.size();
      clock.runUntil(() -> entered.size() > before && inside == 0, Duration.ofMillis(1));
    }

    assertThat(declined).isNotEmpty();
    assertThat(entered.stream().map(Integer::valueOf)).hasSize(400).isSorted();
  }

  @Test
  void aLaneWithHigherSlotsKeepsItsTurn() {
    IntStream.range(0, 4).forEach(_ -> offer("inside", true, Duration.ofMillis(100)));
    offer("old lane", true, Optional.of(new SlotId(0, 1000)), Duration.ZERO);
    offer("new lane", true, Optional.of(new SlotId(1, 1)), Duration.ZERO);
    clock.runFor(Duration.ofSeconds(1));

    assertThat(entered).endsWith("old lane", "new lane");
  }

  @Test
  void callsThatAreNeverAnsweredDoNotShutItForGood() {
    IntStream.range(0, 4).forEach(_ -> offer("lost", true, Duration.ofDays(1)));
    clock.runFor(Duration.ofSeconds(5));
    offer("later", true, Duration.ZERO);
    clock.runFor(Duration.ofSeconds(2));

    assertThat(entered).contains("later");
  }

  @Test
  void aCashOutPassesAFileThatWaits() {
    IntStream.range(0, 50).forEach(_ -> offer("row", false, Duration.ofMillis(100)));
    offer("cash-out", true, Duration.ofMillis(100));
    clock.runFor(Duration.ofMillis(1));

    assertThat(entered).containsExactly("row", "row", "cash-out");
  }
}
