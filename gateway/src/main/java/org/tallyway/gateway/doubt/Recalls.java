package org.tallyway.gateway.doubt;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.flow.Countdown;

/** Stops payouts that may be on their way, as far as they can still be stopped. */
public final class Recalls {
  private Recalls() {}

  /** Cancels them, and gives their outcomes afterwards. Use it on the world's loop. */
  public static void recall(World world, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    withdraw(world, slots, world.ledger()::recall, done);
  }

  /** The same after any order that lets held attempts be withdrawn, such as to take them back. */
  public static void withdraw(
      World world,
      List<SlotId> slots,
      LedgerOutcomes.FirstStep order,
      Consumer<List<PaymentReport>> done) {
    LedgerOutcomes.read(
        world.ledger(),
        slots,
        order,
        reports -> {
          List<String> held =
              IntStream.range(0, slots.size())
                  .filter(i -> isHeld(reports.get(i).outcome()))
                  .mapToObj(i -> slots.get(i).reference(world.genesis()))
                  .toList();
          // A second reading would hide that a shard has not recorded the recall.
          if (held.isEmpty()
              || reports.stream().anyMatch(its -> its.outcome() == PaymentOutcome.UNKNOWN)) {
            done.accept(reports);
            return;
          }
          Runnable searched =
              Countdown.of(
                  world.banks().size() + 1, () -> LedgerOutcomes.read(world.ledger(), slots, done));
          for (ServedBank bank : world.banks().values()) {
            bank.desk().withdraw(held, searched);
          }
          searched.run();
        });
  }

  private static boolean isHeld(PaymentOutcome outcome) {
    return outcome == PaymentOutcome.AT_BANK || outcome == PaymentOutcome.IN_DOUBT;
  }
}
