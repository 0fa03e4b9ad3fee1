package org.tallyway.gateway.doubt;

import java.time.Duration;
import java.util.List;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.Settler;
import org.tallyway.gateway.pay.World;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.spend.Settlement;

/**
 * Asks a bank about the attempts that its adapter wants news of, and settles them. It fences
 * nothing.
 */
record FollowUps(World world, Settler settler, ServedBank bank) {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  void start() {
    world.loop().schedule(PAUSE, this::ask);
  }

  private void ask() {
    List<Attempt> due = bank.desk().isDown() ? List.of() : bank.desk().toFollowUp();
    Runnable answered = Countdown.of(due.size() + 1, this::start);
    for (Attempt attempt : due) {
      bank.desk()
          .enquire(
              attempt,
              false,
              answer -> {
                settle(attempt, answer);
                answered.run();
              });
    }
    answered.run();
  }

  private void settle(Attempt attempt, BankAnswer answer) {
    Settlement.Ending ending = answer.word().ending();
    if (ending != null) {
      Reference.findIn(attempt.reference(), world.genesis())
          .map(named -> new SlotId(named.lane(), named.slot()))
          .filter(slot -> world.bankFor(bank.name(), slot) != null)
          .ifPresent(slot -> settler.soon(new Settlement(slot, attempt.number(), ending)));
    }
  }
}
