package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;

/** Hundreds of gateways sweep a shard whose banks answer no enquiry. */
class SweepTurnsTest {
  private static final List<String> BANKS = List.of("bank-0", "bank-1");
  private static final Duration GRACE = Duration.ofMillis(OpenClaim.GRACE_MILLIS);
  private static final Duration BETWEEN_SWEEPS = Duration.ofMillis(100);
  private static final int PAGE = 2000;

  private final SimulatedClock clock = new SimulatedClock();
  private final LedgerMachine machine =
      new LedgerMachine(
          new Ledger.Shard(0, 1), new MemoryKeyValue(), clock.newLoop(), Runnable::run, _ -> true);
  private long index;

  @Test
  void aCrowdOfOverdueClaimsCostsItsBanksFewEnquiriesAndNoneIsForgotten() {
    claim(0, 8000, 1);
    clock.runFor(GRACE);
    assertThat(sweep(BANKS)).hasSize(8000);

    Map<SlotId, Integer> asked = new HashMap<>();
    for (int i = 0; i < 300; i++) {
      clock.runFor(BETWEEN_SWEEPS);
      sweep(BANKS).forEach(slot -> asked.merge(slot, 1, Integer::sum));
    }

    assertThat(asked).hasSize(8000);
    assertThat(asked.values()).allMatch(times -> times >= 2);
    assertThat(asked.values().stream().mapToInt(Integer::intValue).sum())
        .as("in 30 s, at two banks")
        .isLessThanOrEqualTo(30 * 2 * 500 + 2);
  }

  @Test
  void aFewClaimsAreDealtToEverySweep() {
    claim(0, 20, 1);
    clock.runFor(GRACE);
    for (int i = 0; i < 10; i++) {
      assertThat(sweep(BANKS)).hasSize(20);
      clock.runFor(BETWEEN_SWEEPS);
    }
  }

  @Test
  void aSweepOfOneBankTakesNoTurnOfAnother() {
    claim(0, 3000, 1);
    clock.runFor(GRACE);

    assertThat(sweep(List.of("bank-0"))).hasSize(1500);
    assertThat(sweep(List.of("bank-1"))).hasSize(1500);
  }

  @Test
  void aClaimThatBecomesOverdueBehindACrowdIsDealtAtOnce() {
    claim(0, 8000, 1);
    clock.runFor(GRACE.dividedBy(2));
    claim(8000, 8001, 1);
    clock.runFor(GRACE.dividedBy(2));
    assertThat(sweep(BANKS)).doesNotContain(new SlotId(0, 8000));

    clock.runFor(GRACE.dividedBy(2));

    assertThat(sweep(BANKS)).contains(new SlotId(0, 8000));
  }

  @Test
  void aNewAttemptWaitsForNoTurnOfTheLast() {
    var last = new SlotId(0, 7999);
    claim(0, 8000, 1);
    clock.runFor(GRACE);
    sweep(BANKS);
    var released = new Settlement(last, 1, Settlement.Ending.RELEASED);
    apply(Command.Type.SETTLE, LedgerWire.SETTLEMENTS.encode(Settlements.of(released)));
    claim(7999, 8000, 2);

    clock.runFor(GRACE.multipliedBy(2));

    assertThat(sweep(BANKS)).contains(last);
  }

  @Test
  void aPersonSeesEveryDoubtWhoeverHasItsTurn() {
    claim(0, 3000, 1);
    clock.runFor(GRACE);
    sweep(BANKS);

    assertThat(sweep(List.of())).hasSize(3000);
  }

  @Test
  void aResumptionEndsThePauseOfWhatIsAtItsBank() {
    List<HeldAttempt> old = longAtItsBank();

    resume();

    assertThat(sweep(BANKS)).containsExactly(old.getFirst().slot());
    assertThat(sweep(List.of())).as("no doubt until its bank has been asked").isEmpty();
  }

  /** Its file may be dropped just after the first enquiry. */
  @Test
  void pausesGrowAfreshAfterAResumption() {
    List<HeldAttempt> old = longAtItsBank();
    resume();

    List<Integer> askedAt = new ArrayList<>();
    machine.openClaims().notePending(old);
    for (int second = 1; second <= 40; second++) {
      clock.runFor(Duration.ofSeconds(1));
      if (!sweep(BANKS).isEmpty()) {
        askedAt.add(second);
        machine.openClaims().notePending(old);
      }
    }

    assertThat(askedAt).containsExactly(2, 4, 8, 16, 32);
  }

  private List<HeldAttempt> longAtItsBank() {
    var held = List.of(new HeldAttempt(SlotId.FIRST, 1));
    claim(0, 1, 1);
    clock.runFor(Duration.ofSeconds(100));
    machine.openClaims().notePending(held);
    assertThat(sweep(BANKS)).isEmpty();
    return held;
  }

  private void resume() {
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
  }

  /** One gateway's sweep, through all pages. */
  private List<SlotId> sweep(List<String> banks) {
    List<SlotId> all = new ArrayList<>();
    List<OpenClaim> page;
    do {
      SlotId from = all.isEmpty() ? SlotId.FIRST : all.getLast().next();
      page = machine.openClaims().doubts(new DoubtQuery(banks, from, PAGE));
      page.forEach(claim -> all.add(claim.slot()));
    } while (page.size() == PAGE);
    return all;
  }

  private void claim(long from, long to, long attempt) {
    LongStream.range(from, to)
        .mapToObj(
            slot ->
                new Presentation(
                    new SlotId(0, slot),
                    new Hash(slot, 0, 0, 0),
                    Presentation.SealCheck.NOT_MADE,
                    new Presentation.Claim(BANKS.get((int) slot % 2), attempt)))
        .map(claim -> List.of(new Bundle(List.of(claim), new byte[20])))
        .forEach(bundles -> apply(Command.Type.PRESENT, LedgerWire.BUNDLES.encode(bundles)));
  }

  private void apply(Command.Type type, byte[] body) {
    assertThat(machine.apply(++index, Command.join(List.of(new Command(type, body)))).getFirst())
        .isPresent();
  }
}
