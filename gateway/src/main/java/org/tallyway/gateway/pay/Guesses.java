package org.tallyway.gateway.pay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.client.gateway.Guess;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.spend.Earmark;

/**
 * Passes the log's guesses on to the ledger, each with an attempt of this gateway's drawing. It
 * keeps none of them, so a receipt may go to any gateway. Used on one loop.
 */
public final class Guesses {
  /** The operator's guesses may take this much of the ledger's queue, and no more. */
  private static final int IN_HAND_LIMIT = 2048;

  private final World world;

  private int inHand;

  public Guesses(World world) {
    this.world = world;
  }

  /** Says of each guess whether it is on its way. */
  public List<Boolean> passOn(List<Guess> guesses) {
    var passed = new ArrayList<Boolean>(guesses.size());
    Map<Integer, List<Earmark>> byShard = new TreeMap<>();
    for (Guess guess : guesses) {
      int shard = world.ledger().shardOf(guess.slot());
      Optional<BankDesk> desk =
          deskFor(guess, shard).filter(_ -> inHand < IN_HAND_LIMIT && isOpen(guess.slot()));
      passed.add(desk.isPresent());
      if (desk.isPresent()) {
        inHand++;
        String reference = guess.slot().reference(world.genesis());
        byShard
            .computeIfAbsent(shard, _ -> new ArrayList<>())
            .add(
                new Earmark(
                    guess.slot(),
                    guess.leaf(),
                    guess.bank(),
                    desk.get().newAttempt(reference, world.random()).number()));
      }
    }
    byShard.forEach(
        (shard, earmarks) ->
            world.ledger().early().earmark(shard, earmarks, () -> inHand -= earmarks.size()));
    return passed;
  }

  /** Only a fence can show, once a shard's leader is lost, that a guess was never paid. */
  static boolean suit(ServedBank bank) {
    return !bank.desk().holdsClaimsLong() && !bank.waitForSeal();
  }

  private Optional<BankDesk> deskFor(Guess guess, int shard) {
    return Optional.ofNullable(world.bankFor(guess.bank(), guess.slot()))
        .filter(bank -> suit(bank) && !world.enrolments().waitsForSeal(bank, shard))
        .map(ServedBank::desk)
        .filter(desk -> !desk.takesNothing());
  }

  private boolean isOpen(SlotId slot) {
    return world
        .outlook()
        .status()
        .filter(status -> slot.lane() < status.lanes().size())
        .flatMap(status -> status.lane(slot.lane()).openWindow(Windows.windowOf(slot.slot())))
        .isPresent();
  }
}
