package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnOrder;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.SlotOrder;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;

/** A copy of an order that comes after a newer word changes nothing. */
class LateOrdersTest {
  private static final List<SlotId> PAID = List.of(new SlotId(0, 1), new SlotId(0, 2));
  private static final List<SlotId> UNSENT =
      List.of(new SlotId(0, 3), new SlotId(0, 4), new SlotId(0, 5000));

  /** A shard with two payments that are executed, and one that is held. */
  private static final class Shard {
    static final SlotId HELD = new SlotId(0, 9);

    final Loop loop = new SimulatedClock().newLoop();
    final MemoryKeyValue files = new MemoryKeyValue();
    LedgerMachine machine = open();

    Shard() {
      for (SlotId slot : List.of(PAID.get(0), PAID.get(1), HELD)) {
        var claim =
            new Presentation(
                slot, Hash.ZERO, Presentation.SealCheck.NOT_MADE, new Presentation.Claim("b", 1));
        apply(
            Command.Type.PRESENT,
            LedgerWire.BUNDLES.encode(List.of(new Bundle(List.of(claim), new byte[20]))));
      }
      for (SlotId slot : PAID) {
        apply(
            Command.Type.SETTLE,
            Settlements.of(new Settlement(slot, 1, Settlement.Ending.EXECUTED)).toBytes());
      }
      apply(Command.Type.BEGIN_LAST_WORDS, LedgerWire.DONE.encode(true));
    }

    LedgerMachine open() {
      return new LedgerMachine(new Ledger.Shard(0, 1), files, loop, Runnable::run, _ -> true);
    }

    void restart() {
      machine.persist().join();
      machine = open();
    }

    byte[] apply(Command.Type type, byte[] body) {
      byte[] entry = Command.join(List.of(new Command(type, body)));
      return machine.apply(machine.appliedIndex() + 1, entry).getFirst().orElseThrow();
    }

    ReturnOrder.Answer order(Seen seen, Return word) {
      return ReturnOrder.Answer.FORMAT.decode(
          apply(Command.Type.RETURN_ORDER, new ReturnOrder(seen, word).toBytes()));
    }

    boolean order(SlotOrder.Kind kind, Seen seen, List<SlotId> slots) {
      return LedgerWire.YES_OR_NO.decode(
          apply(Command.Type.SLOT_ORDER, new SlotOrder(kind, seen, slots).toBytes()));
    }

    void bankReturns(SlotId slot) {
      apply(Command.Type.RETURN, new Return(slot, Return.WHOLE, "", "b").toBytes());
    }

    List<Object> state() {
      return List.of(
          PAID.stream().map(machine.store().returns().reader()).toList(),
          UNSENT.stream().map(machine.store().parked()::has).toList());
    }
  }

  private final Shard shard = new Shard();

  @Test
  void whateverCopiesComeLateTheShardStandsAsIfNoneHad() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      var plain = new Shard();
      var troubled = new Shard();
      List<Runnable> heldUp = new ArrayList<>();
      for (int step = 0; step < 40; step++) {
        BiConsumer<Shard, Seen> order = anyOrder(random);
        order.accept(plain, plain.machine.seen());
        Seen seen = troubled.machine.seen();
        order.accept(troubled, seen);
        heldUp.add(() -> order.accept(troubled, seen));
        if (random.nextInt(5) == 0) {
          troubled.restart();
        }

        heldUp.get(random.nextInt(heldUp.size())).run();

        assertThat(troubled.state()).as("seed %s, step %s", seed, step).isEqualTo(plain.state());
      }
    }
  }

  private static BiConsumer<Shard, Seen> anyOrder(SplittableRandom random) {
    SlotId paid = PAID.get(random.nextInt(PAID.size()));
    List<SlotId> some = UNSENT.stream().filter(_ -> random.nextBoolean()).toList();
    var part = new Return.Part(Return.Source.PERSON, "total", 1 + random.nextInt(3), 9);
    return switch (random.nextInt(7)) {
      case 0 -> (to, seen) -> to.order(seen, new Return(paid, true));
      case 1, 2 -> (to, seen) -> to.order(seen, new Return(paid, false));
      case 3 -> (to, seen) -> to.order(seen, new Return(paid, part, ""));
      case 4 -> (to, _) -> to.bankReturns(paid);
      case 5 -> (to, seen) -> to.order(SlotOrder.Kind.PARK, seen, some);
      default -> (to, seen) -> to.order(SlotOrder.Kind.UNPARK, seen, some);
    };
  }

  @Test
  void anUndoGivesWayToABanksWordThatOnlyConfirmsTheReturn() {
    SlotId slot = PAID.getFirst();
    shard.order(shard.machine.seen(), new Return(slot, true));
    Seen seen = shard.machine.seen();
    shard.bankReturns(slot);

    assertThat(shard.order(seen, new Return(slot, false)))
        .isEqualTo(new ReturnOrder.Answer(PaymentReport.of(PaymentOutcome.RETURNED), true));
  }

  @Test
  void butNotToItsRepeatNorToAnotherPaymentsReturnAndItsOwnRepeatSucceeds() {
    SlotId slot = PAID.getFirst();
    shard.bankReturns(slot);
    Seen seen = shard.machine.seen();
    shard.bankReturns(slot);
    shard.bankReturns(PAID.getLast());

    for (int tries = 0; tries < 2; tries++) {
      assertThat(shard.order(seen, new Return(slot, false)))
          .isEqualTo(new ReturnOrder.Answer(PaymentReport.of(PaymentOutcome.PAID), false));
    }
  }

  @Test
  void anOrderThatChangedNothingStillOutranksTheOneThatItWasMeantToUndo() {
    Seen seen = shard.machine.seen();
    shard.order(shard.machine.seen(), new Return(PAID.getFirst(), false));
    shard.order(SlotOrder.Kind.UNPARK, shard.machine.seen(), List.of(Shard.HELD, UNSENT.get(0)));

    assertThat(shard.order(seen, new Return(PAID.getFirst(), true)).overtaken()).isTrue();
    assertThat(shard.order(SlotOrder.Kind.TAKE_BACK, seen, List.of(Shard.HELD))).isFalse();
    assertThat(shard.order(SlotOrder.Kind.PARK, seen, UNSENT)).isFalse();

    assertThat(shard.machine.store().takeBacks().wanted().has(Shard.HELD)).isFalse();
    assertThat(UNSENT).map(shard.machine.store().parked()::has).containsExactly(false, true, true);
  }

  @Test
  void noUnparkingUndoesALaterRecallOrCrossesAResumption() {
    Seen seen = shard.machine.seen();
    shard.apply(Command.Type.RECALL, LedgerWire.SLOTS.encode(UNSENT));
    assertThat(shard.order(SlotOrder.Kind.UNPARK, seen, UNSENT)).isFalse();

    Seen later = shard.machine.seen();
    shard.apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
    assertThat(shard.order(SlotOrder.Kind.UNPARK, later, UNSENT)).isFalse();

    assertThat(UNSENT).allMatch(shard.machine.store().parked()::has);
  }
}
