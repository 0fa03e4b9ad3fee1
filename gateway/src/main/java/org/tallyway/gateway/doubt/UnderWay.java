package org.tallyway.gateway.doubt;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.Settler;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.metrics.SlowSteps;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Settlement;

/**
 * Tells the log how the payments stand that a fault left in flight. It needs no receipts, and sends
 * no money. It asks the banks about claims that no gateway attends, and records what they executed.
 * So a payment reads {@code AT_BANK} only if presenting it again would gain nothing.
 */
public final class UnderWay {
  private final World world;
  private final Settler settler;
  private final Map<SlotId, Boolean> bankHasIt = new HashMap<>();

  private UnderWay(World world, Settler settler) {
    this.world = world;
    this.settler = settler;
  }

  /** Use it on the world's loop. */
  public static void follow(
      World world, Settler settler, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    new UnderWay(world, settler).follow(slots, done);
  }

  private void follow(List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    Map<Integer, List<SlotId>> byShard =
        slots.stream()
            .distinct()
            .collect(groupingBy(world.ledger()::shardOf, TreeMap::new, toList()));
    Runnable shardDone = Countdown.of(byShard.size() + 1, () -> report(slots, done));
    byShard.forEach(
        (shard, own) ->
            world
                .ledger()
                .unattended(
                    shard,
                    own,
                    reply -> {
                      List<OpenClaim> claims = reply.orElse(List.of());
                      Runnable asked =
                          Countdown.of(
                              claims.size() + 1,
                              () -> {
                                attendThoseAtBanks(shard, own);
                                shardDone.run();
                              });
                      claims.forEach(claim -> askBank(claim, asked));
                      asked.run();
                    }));
    shardDone.run();
  }

  private void askBank(OpenClaim claim, Runnable done) {
    bankHasIt.put(claim.slot(), false);
    ServedBank bank = world.bankFor(claim.bank(), claim.slot());
    if (bank == null || bank.desk().isDown() || bank.desk().holdsClaimsLong()) {
      done.run();
      return;
    }
    long askedAt = world.loop().nanoTime();
    bank.desk()
        .enquireAbout(
            claim,
            claim.slot().reference(world.genesis()),
            false,
            answer -> {
              world.slow().ended(SlowSteps.Stage.ENQUIRING, bank.name(), world.loop(), askedAt);
              bankHasIt.put(claim.slot(), answer == BankAnswer.PENDING);
              if (answer == BankAnswer.EXECUTED) {
                settler.now(
                    new Settlement(claim.slot(), claim.attempt(), Settlement.Ending.EXECUTED),
                    _ -> done.run());
              } else {
                done.run();
              }
            });
  }

  /** Or every gateway's sweep would soon ask about them too. */
  private void attendThoseAtBanks(int shard, List<SlotId> slots) {
    List<SlotId> atBanks =
        slots.stream().filter(slot -> bankHasIt.getOrDefault(slot, false)).toList();
    if (!atBanks.isEmpty()) {
      world.ledger().attend(shard, atBanks);
    }
  }

  private void report(List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    LedgerOutcomes.read(
        world.ledger(),
        slots,
        reports ->
            done.accept(
                IntStream.range(0, slots.size())
                    .mapToObj(i -> withBanksWord(slots.get(i), reports.get(i)))
                    .toList()));
  }

  private PaymentReport withBanksWord(SlotId slot, PaymentReport report) {
    Boolean hasIt = bankHasIt.get(slot);
    boolean held =
        report.outcome() == PaymentOutcome.AT_BANK || report.outcome() == PaymentOutcome.IN_DOUBT;
    return held && hasIt != null
        ? PaymentReport.of(hasIt ? PaymentOutcome.AT_BANK : PaymentOutcome.IN_DOUBT)
        : report;
  }
}
