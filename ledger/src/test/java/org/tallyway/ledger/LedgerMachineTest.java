package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledger.rules.Witnessing;
import org.tallyway.ledger.store.Origin;
import org.tallyway.ledger.store.Origin.Rank;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledger.store.Returns;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.Disowning;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.FactPosition;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnsRead;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.ShardFacts;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.ShardFreezes.Lack;
import org.tallyway.ledgerapi.Sharing;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.Fact;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Presentation.SealCheck;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;

class LedgerMachineTest {
  private static final SlotState GRANTED = new SlotState.Granted();
  private static final SlotState EXECUTED = new SlotState.Settled(Fate.EXECUTED);

  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private final List<byte[]> log = new ArrayList<>();
  private MemoryKeyValue files = new MemoryKeyValue();
  private LedgerMachine machine = open(files, new Ledger.Shard(0, 1));

  @Test
  void aRepeatedClaimIsGrantedAgainAndARivalIsNot() {
    assertThat(claim(5, 1, SealCheck.NOT_MADE)).isEqualTo(GRANTED);
    assertThat(claim(5, 1, SealCheck.NOT_MADE)).isEqualTo(GRANTED);
    assertThat(claim(5, 2, SealCheck.NOT_MADE))
        .isEqualTo(
            new SlotState.Held(
                new OpenClaim(new SlotId(0, 5), "bank-0", 1, 0, OpenClaim.Attention.ATTENDED)));
  }

  @Test
  void aClaimsSenderOutlastsARestartUntilThatVerySenderDisownsThatVeryAttempt() {
    var slot = new SlotId(0, 5);
    present(new Presentation.Claim("bank-0", 1, "g@here", false));
    persistAndReopen();
    disown("g@elsewhere", 1);
    disown("g@here", 2);
    assertThat(held(slot).sendingGateway()).contains("g");

    disown("g@here", 1);
    present(new Presentation.Claim("bank-0", 1, "g@here", false));
    persistAndReopen();
    assertThat(held(slot).sendingGateway()).isEmpty();
  }

  @Test
  void afterARestartOnlyTheCancellationsThatNoWatchHasAreKeptBack() {
    apply(Command.Type.BEGIN_ERA, Command.beginEra(1).body());
    apply(Command.Type.BEGIN_ORDERS, Command.beginOrders().body());
    present(new Presentation.Cancel());
    apply(Command.Type.ORDERS_COPIED, Command.ordersCopied(2).body());
    long copiedIndex = machine.appliedIndex();
    var later =
        new Presentation(
            new SlotId(0, 6), Hash.ZERO, SealCheck.NOT_MADE, new Presentation.Cancel());
    apply(
        Command.Type.PRESENT,
        LedgerWire.BUNDLES.encode(List.of(new Bundle(List.of(later), new byte[20]))));
    machine.persist().join();
    var byTheBoardAlone =
        new Witnessing() {
          @Override
          public boolean covers(long index) {
            return true;
          }

          @Override
          public boolean coversOrders(long index) {
            return index <= copiedIndex;
          }
        };

    machine =
        new LedgerMachine(new Ledger.Shard(0, 1), files, loop, Runnable::run, byTheBoardAlone);

    assertThat(machine.spending().look(new SlotId(0, 5)))
        .isEqualTo(new SlotState.Settled(Fate.CANCELLED));
    assertThat(machine.spending().look(later.slot())).isEqualTo(new SlotState.Unwitnessed());
  }

  @Test
  void aParkedSlotOutlastsARestart() {
    byte[] slots = LedgerWire.SLOTS.encode(List.of(new SlotId(0, 5)));
    var forLog = new Presentation.Claim("bank-0", 1, "", true);
    apply(Command.Type.PARK, slots);
    persistAndReopen();
    assertThat(present(forLog)).isEqualTo(new SlotState.Parked());
    apply(Command.Type.UNPARK, slots);
    persistAndReopen();
    assertThat(present(forLog)).isEqualTo(GRANTED);
  }

  @Test
  void aCancellationThatMeetsAHeldClaimStopsTheLogsResendAndItsNextClaim() {
    byte[] resend = Sharing.FORMAT.encode(new Sharing(new HeldAttempt(new SlotId(0, 5), 2), true));
    present(new Presentation.Claim("bank-0", 2, "", true));
    assertThat(present(new Presentation.Cancel())).isInstanceOf(SlotState.Held.class);
    persistAndReopen();

    assertThat(apply(Command.Type.SHARE, resend).map(LedgerWire.YES_OR_NO::decode)).contains(false);
    settle(5, 2, Ending.RELEASED);
    assertThat(present(new Presentation.Claim("bank-0", 4, "", true)))
        .isEqualTo(new SlotState.Settled(Fate.CANCELLED));
  }

  @Test
  void anEarlierReleasesCancellationOfAHeldClaimStillChangesNothing() {
    byte[] resend = Sharing.FORMAT.encode(new Sharing(new HeldAttempt(new SlotId(0, 5), 2), true));
    present(new Presentation.Claim("bank-0", 2, "", true));
    present(new Presentation.Cancel(false));

    assertThat(apply(Command.Type.SHARE, resend).map(LedgerWire.YES_OR_NO::decode)).contains(true);
  }

  @Test
  void aClaimFromBeforeAStartIsNotAtItsBankUnlessAGatewayAttendsIt() {
    claim(4, 1, SealCheck.NOT_MADE);
    claim(5, 1, SealCheck.NOT_MADE);
    clock.runFor(Duration.ofMinutes(1));
    persistAndReopen();
    long startedAt = clock.nanoTime();
    clock.runFor(Duration.ofMillis(200));
    claim(6, 1, SealCheck.NOT_MADE);
    machine.openClaims().noteAttended(List.of(new SlotId(0, 5)));
    List<OutcomeQuery> all =
        Stream.of(4, 5, 6)
            .map(slot -> new OutcomeQuery(new SlotId(0, slot), Optional.empty()))
            .toList();

    assertThat(machine.reporting().outcomes(all, startedAt))
        .extracting(PaymentReport::outcome)
        .containsExactly(PaymentOutcome.UNKNOWN, PaymentOutcome.AT_BANK, PaymentOutcome.AT_BANK);
    clock.runFor(Duration.ofSeconds(3));
    assertThat(machine.reporting().outcomes(all, startedAt))
        .containsOnly(PaymentReport.of(PaymentOutcome.IN_DOUBT));
  }

  @Test
  void aFreezeOutlastsARestartAndStopsOnlyNewGrantsAndResends() {
    var freeze = new Freeze("f", "bank-0", "why", "ann", 1, 0);
    byte[] resend = LedgerWire.ATTEMPT.encode(new HeldAttempt(new SlotId(0, 4), 2));
    claim(4, 2, SealCheck.NOT_MADE);
    offer(Freezes.of(freeze), Lack.NONE);
    persistAndReopen();

    assertThat(claim(6, 1, SealCheck.NOT_MADE)).isEqualTo(new SlotState.Frozen());
    assertThat(apply(Command.Type.SHARE, resend).map(LedgerWire.YES_OR_NO::decode)).contains(false);
    assertThat(present(new Presentation.RecordOnly("bank-0", true)))
        .isEqualTo(new SlotState.Frozen());
    assertThat(present(new Presentation.Claim("bank-1", 1))).isEqualTo(GRANTED);
    assertThat(machine.openClaims().under(freeze))
        .isEqualTo(new ShardFreezes.Granted(1, List.of(new SlotId(0, 4))));

    offer(Freezes.of(freeze.liftedAt(2)), Lack.NONE);
    assertThat(claim(6, 1, SealCheck.NOT_MADE)).isEqualTo(GRANTED);
    assertThat(apply(Command.Type.SHARE, resend).map(LedgerWire.YES_OR_NO::decode)).contains(true);
  }

  @Test
  void aShardThatMayLackAFreezeGrantsNothingUntilItHasInherited() {
    apply(Command.Type.DOUBT_FREEZES, Lack.ADDED.toBytes());
    persistAndReopen();
    offer(Freezes.NONE, Lack.RESUMED);
    assertThat(
            apply(
                Command.Type.PRESENT,
                LedgerWire.BUNDLES.encode(List.of(bundle(5, 1, SealCheck.NOT_MADE)))))
        .isEmpty();

    offer(Freezes.NONE, Lack.ADDED);
    assertThat(claim(5, 1, SealCheck.NOT_MADE)).isEqualTo(GRANTED);
  }

  @Test
  void actsKeepTheirOrderThroughARestartAndAClockThatGoesBack() {
    List<Act> acts =
        LongStream.of(50, 50, 7).mapToObj(at -> Act.of(at, "ann", "rule", "", _ -> {})).toList();
    apply(Command.Type.RECORD_ACT, acts.get(0).toBytes());
    persistAndReopen();
    acts.subList(1, 3).forEach(act -> apply(Command.Type.RECORD_ACT, act.toBytes()));

    assertThat(machine.store().acts().after(0)).extracting(ActList.Placed::act).isEqualTo(acts);
    assertThat(machine.store().acts().after(51))
        .containsExactly(new ActList.Placed(52, acts.getLast()));
  }

  private void offer(Freezes freezes, Lack mends) {
    apply(Command.Type.FREEZES, new ShardFreezes.Offer(freezes, mends, "").toBytes());
  }

  private SlotState present(Presentation.Intent claim) {
    var presented = new Presentation(new SlotId(0, 5), Hash.ZERO, SealCheck.NOT_MADE, claim);
    byte[] request =
        LedgerWire.BUNDLES.encode(List.of(new Bundle(List.of(presented), new byte[20])));
    return LedgerWire.STATES.decode(apply(Command.Type.PRESENT, request).orElseThrow()).getFirst();
  }

  private void disown(String sender, long attempt) {
    var word = new Disowning(sender, List.of(new HeldAttempt(new SlotId(0, 5), attempt)));
    apply(Command.Type.DISOWN, LedgerWire.DISOWNING.encode(word));
  }

  private OpenClaim held(SlotId slot) {
    return ((SlotState.Held) machine.spending().look(slot)).claim();
  }

  @Test
  void aCursorOfTheOldListOfReturnsGoesOnThroughItsRestToTheFacts() {
    var slot = new SlotId(0, 5);
    claim(5, 1, SealCheck.NOT_MADE);
    settle(5, 1, Ending.EXECUTED);
    apply(Command.Type.RETURN, LedgerWire.RETURN.encode(new Return(slot, true)));
    apply(Command.Type.RETURN, LedgerWire.RETURN.encode(new Return(slot, false)));
    apply(Command.Type.CLOSE_FACTS, Command.closeFacts(70).body());
    apply(Command.Type.RETURN, LedgerWire.RETURN.encode(new Return(slot, true)));
    persistAndReopen();
    apply(Command.Type.CLOSE_FACTS, Command.closeFacts(80).body());

    ShardFacts old = machine.facts().after(new ShardFacts.Query(0, new FactPosition(0, 1)));
    ShardFacts next = machine.facts().after(new ShardFacts.Query(0, old.next()));

    assertThat(old.facts()).containsExactly(Fact.of(slot, Fact.Kind.PART_RETURNED).numbered(2, 0));
    assertThat(next.facts()).containsExactly(Fact.of(slot, Fact.Kind.RETURNED).numbered(1, 80));
    assertThat(replayed(new MemoryKeyValue()).facts().after(new ShardFacts.Query(0, old.next())))
        .isEqualTo(next);
  }

  @Test
  void factsAfterASecondRestoreAreNewsThoughItsGenerationRepeats() {
    claim(5, 1, SealCheck.NOT_MADE);
    settle(5, 1, Ending.EXECUTED);
    apply(Command.Type.CLOSE_FACTS, Command.closeFacts(1).body());
    int backup = log.size();
    FactPosition cursor = FactPosition.START;
    for (long windows : List.of(3L, 4L)) {
      log.subList(backup, log.size()).clear();
      machine = replayed(new MemoryKeyValue());
      apply(Command.Type.RESUME, new Resumption(windows, List.of(windows)).toBytes());
      apply(Command.Type.RETURN, LedgerWire.RETURN.encode(new Return(new SlotId(0, 5), true)));
      apply(Command.Type.CLOSE_FACTS, Command.closeFacts(2).body());

      ShardFacts news = machine.facts().after(new ShardFacts.Query(0, cursor));
      assertThat(news.facts()).hasSize(1);
      cursor = news.next();
    }
  }

  @Test
  void aLateReleaseOfAnOldAttemptFreesNothing() {
    claim(5, 1, SealCheck.NOT_MADE);
    settle(5, 1, Ending.RELEASED);
    assertThat(claim(5, 2, SealCheck.NOT_MADE)).isEqualTo(GRANTED);
    settle(5, 1, Ending.RELEASED);
    assertThat(claim(5, 3, SealCheck.NOT_MADE)).isInstanceOf(SlotState.Held.class);
    settle(5, 2, Ending.EXECUTED);
    settle(5, 2, Ending.RELEASED);
    assertThat(claim(5, 3, SealCheck.NOT_MADE)).isEqualTo(EXECUTED);
  }

  @Test
  void eachOverdueReleaseDoublesThatPaymentsGraceUpToALimitAndForAMinute() {
    check(1);
    long attempt = 0;
    for (int seconds : new int[] {2, 4, 8, 16, 16}) {
      assertThat(secondsUntilOverdue(5, ++attempt)).isEqualTo(seconds);
      settle(5, attempt, Ending.RELEASED);
    }
    assertThat(secondsUntilOverdue(6, 1)).as("its neighbour").isEqualTo(2);
    clock.runFor(Duration.ofMinutes(1));
    assertThat(secondsUntilOverdue(5, ++attempt)).isEqualTo(2);
  }

  @Test
  void aLongerGraceDoesNotPutOffTheWordThatAPaymentIsInDoubt() {
    check(1);
    assertThat(secondsUntilOverdue(5, 1)).isEqualTo(2);
    settle(5, 1, Ending.RELEASED);
    assertThat(claim(5, 2, SealCheck.MATCHES)).isEqualTo(GRANTED);
    var query = List.of(new OutcomeQuery(new SlotId(0, 5), Optional.empty()));

    clock.runFor(Duration.ofSeconds(1));
    assertThat(machine.reporting().outcomes(query))
        .containsExactly(PaymentReport.of(PaymentOutcome.AT_BANK));
    clock.runFor(Duration.ofSeconds(1));
    assertThat(machine.reporting().outcomes(query))
        .containsExactly(PaymentReport.of(PaymentOutcome.IN_DOUBT));
    assertThat(machine.openClaims().countOverdue()).as("none may be fenced yet").isZero();
  }

  @Test
  void aClaimThatIsGivenBackInTimeEarnsNoLongerGrace() {
    claim(5, 1, SealCheck.MATCHES);
    settle(5, 1, Ending.RELEASED);
    assertThat(secondsUntilOverdue(5, 2)).isEqualTo(2);
  }

  @Test
  void anAttendedClaimIsNotCountedInDoubtWhetherOrNotItsPageIsStored() {
    claim(5, 1, SealCheck.MATCHES);
    claim(6, 1, SealCheck.MATCHES);
    for (int second = 1; second <= 20; second++) {
      machine.openClaims().noteAttended(List.of(new SlotId(0, 5)));
      clock.runFor(Duration.ofSeconds(1));
      assertThat(machine.openClaims().countOverdue()).isEqualTo(second < 2 ? 0 : 1);
      if (second == 10) {
        machine.persist().join();
      }
    }
    clock.runFor(Duration.ofSeconds(1));
    assertThat(machine.openClaims().countOverdue()).isEqualTo(2);
  }

  private int secondsUntilOverdue(long slot, long attempt) {
    assertThat(claim(slot, attempt, SealCheck.MATCHES)).isEqualTo(GRANTED);
    int seconds = 0;
    while (!((SlotState.Held) claim(slot, -1, SealCheck.MATCHES)).claim().isOverdue()) {
      clock.runFor(Duration.ofSeconds(1));
      seconds++;
    }
    return seconds;
  }

  @Test
  void aClaimThatIsHeldThroughItsCheckShrinksWhenItSettles() {
    claim(5, 1, SealCheck.NOT_MADE);
    check(1);
    assertThat(claim(6, 1, SealCheck.NOT_MADE)).isEqualTo(new SlotState.NeedsProof());
    assertThat(claim(5, 2, SealCheck.MATCHES)).isInstanceOf(SlotState.Held.class);
    settle(5, 1, Ending.EXECUTED);
    assertThat(claim(5, 2, SealCheck.NOT_MADE)).isEqualTo(new SlotState.NeedsProof());
    assertThat(claim(5, 2, SealCheck.MATCHES)).isEqualTo(EXECUTED);
  }

  @Test
  void aSettledClaimEndsUpInUnderHalfAByte() {
    int windows = 20;
    int used = 6000;
    for (int window = 0; window < windows; window++) {
      long first = Windows.firstSlot(window);
      for (long slot = first; slot < first + used; slot++) {
        claim(slot, slot, SealCheck.NOT_MADE);
        settle(slot, slot, Ending.EXECUTED);
      }
      check(window + 1);
    }
    machine.persist().join();
    assertThat(stored(files).stream().mapToInt(hex -> hex.length() / 2).sum())
        .isLessThan(windows * used / 2);
    assertThat(machine.store().uncheckedRuns()).isZero();
    assertThat(claim(4321, 1, SealCheck.MATCHES)).isEqualTo(EXECUTED);
  }

  @Test
  void aShrunkClaimKeepsItsBankAndStillTakesUnderOneByte() {
    int used = 40_000;
    for (long slot = 0; slot < used; slot++) {
      var claim =
          new Presentation(
              new SlotId(0, slot),
              new Hash(slot, 0, 0, 0),
              SealCheck.NOT_MADE,
              new Presentation.Claim("bank-" + slot % 14, 1));
      apply(
          Command.Type.PRESENT,
          LedgerWire.BUNDLES.encode(List.of(new Bundle(List.of(claim), new byte[20]))));
      if (slot != 23) {
        settle(
            slot, 1, slot == 37 ? Ending.REJECTED : slot == 51 ? Ending.RELEASED : Ending.EXECUTED);
      }
    }
    check(1);
    machine.persist().join();
    machine = replayed(files);

    var listed = new ArrayList<HandOvers.Item>();
    for (long from = 10; from < 39_000; ) {
      HandOvers page =
          machine.reporting().handOvers(new HandOvers.Query("bank-9", new SlotId(0, from), 39_000));
      listed.addAll(page.items());
      from = page.next();
    }
    assertThat(listed)
        .startsWith(
            new HandOvers.Item(23, Optional.empty()),
            new HandOvers.Item(37, Optional.of(Fate.REJECTED)),
            new HandOvers.Item(65, Optional.of(Fate.EXECUTED)))
        .map(HandOvers.Item::slot)
        .isEqualTo(
            LongStream.range(10, 39_000)
                .filter(slot -> slot % 14 == 9 && slot != 51)
                .boxed()
                .toList());
    assertThat(stored(files).stream().mapToInt(hex -> hex.length() / 2).sum()).isLessThan(used);
  }

  @Test
  void replayingTheLogAfterAnyCrashGivesTheSameStore() {
    var random = new SplittableRandom(4);
    for (int step = 1; step <= 20_000; step++) {
      // More runs than the cache holds, so that pages are evicted and read back.
      long slot =
          Windows.firstSlot(random.nextInt(20 + step / 10)) + random.nextInt(3) * (Run.SLOTS - 1L);
      switch (random.nextInt(200) / 66) {
        case 0, 1 -> claim(slot, random.nextInt(2), SealCheck.values()[random.nextInt(2)]);
        case 2 -> settle(slot, random.nextInt(2), Ending.values()[random.nextInt(3)]);
        default -> check(step / 15);
      }
      if (step % 1999 == 0) {
        machine.persist().join();
      } else if (step % 1500 == 0) {
        files = files.afterCrash(random);
        machine = replayed(files);
      }
    }
    var neverCrashed = new MemoryKeyValue();
    LedgerMachine reference = replayed(neverCrashed);
    reference.persist().join();
    machine.persist().join();
    assertThat(stored(files)).isEqualTo(stored(neverCrashed));

    clock.runFor(Duration.ofSeconds(3));
    var query = new DoubtQuery(List.of(), SlotId.FIRST, DoubtQuery.MAX_LIMIT);
    List<OpenClaim> doubts = machine.openClaims().doubts(query);
    assertThat(doubts).isNotEmpty().isEqualTo(reference.openClaims().doubts(query));
    assertThat(machine.openClaims().countOverdue()).isEqualTo(doubts.size());
  }

  @Test
  void aGroupsOriginIsStoredAndNoLaterWordChangesIt() {
    var id = new Hash(1, 2, 3, 4);
    for (Origin word :
        List.of(
            new Origin(id, Rank.UNKNOWN),
            new Origin(Hash.ZERO, Rank.FIRST),
            new Origin(id, Rank.SECOND),
            new Origin(id, Rank.FIRST))) {
      apply(Command.Type.FOUND, word.toBytes());
    }
    machine.persist().join();

    assertThat(open(files, new Ledger.Shard(0, 1)).store().origin())
        .contains(new Origin(id, Rank.SECOND));
  }

  @Test
  void aReturnIsStored() {
    var slot = new SlotId(0, 5);
    claim(5, 1, SealCheck.NOT_MADE);
    settle(5, 1, Ending.EXECUTED);
    apply(Command.Type.RETURN, LedgerWire.RETURN.encode(new Return(slot, true)));
    machine.persist().join();

    assertThat(
            open(files, new Ledger.Shard(0, 1))
                .reporting()
                .outcomes(List.of(new OutcomeQuery(slot, Optional.empty()))))
        .containsExactly(PaymentReport.of(PaymentOutcome.RETURNED));
  }

  @Test
  void returnsAreListedInOrderWhetherOrNotTheyAreWrittenYet() {
    Returns returns = machine.store().returns();
    List.of(5L, 7L, 2000L, 9000L)
        .forEach(slot -> returns.record(new Return(new SlotId(0, slot), true)));
    returns.record(new Return(new SlotId(1, 6), true));
    machine.persist().join();
    returns.record(new Return(new SlotId(0, 2000), false));
    returns.record(new Return(new SlotId(0, 4000), true));

    assertThat(returns.from(new SlotId(0, 6), 2))
        .extracting(SlotId::slot)
        .containsExactly(7L, 4000L);
    assertThat(returns.from(new SlotId(0, 4001), 9)).containsExactly(new SlotId(0, 9000));
  }

  @Test
  void theBarAndItsFreedSlotsAreStoredAndASecondRollbackBarsThemAgain() {
    var freed = new SlotId(0, 5);
    var barred = new SlotId(0, 6);
    byte[] resume = new Resumption(7, List.of(1L)).toBytes();
    apply(Command.Type.RESUME, resume);
    apply(
        Command.Type.SETTLE,
        LedgerWire.SETTLEMENTS.encode(
            Settlements.of(Settlement.ofForgotten(freed, Ending.RELEASED))));
    Mark mark = machine.store().history().markAt(machine.appliedIndex());
    persistAndReopen();
    assertThat(machine.store().history().markAt(machine.appliedIndex())).isEqualTo(mark);
    assertThat(machine.spending().look(freed)).isEqualTo(new SlotState.Open());
    assertThat(machine.spending().look(barred)).isEqualTo(new SlotState.Forgotten());

    apply(Command.Type.JUDGE_MARK, new Mark(mark.generation(), 8, 1).toBytes());
    persistAndReopen();
    assertThat(machine.store().history().isRolledBack()).isTrue();
    apply(Command.Type.RESUME, resume);
    var barredAgain = new SlotState.Forgotten();
    assertThat(machine.spending().look(freed)).isEqualTo(barredAgain);
    persistAndReopen();
    assertThat(machine.spending().look(freed)).isEqualTo(barredAgain);
  }

  /** Release 0.4.0 resumed with this one command, and got no cancellation back. */
  @Test
  void aShardThatResumedBeforeItKeptOrdersPaysNothingThatARulingFrees() {
    long later = Windows.firstSlot(1);
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
    ruleNotExecuted(5);
    ruleNotExecuted(6);
    assertThat(claim(6, 1, SealCheck.MATCHES)).as("as that release applied it").isEqualTo(GRANTED);

    apply(Command.Type.BEGIN_ORDERS, Command.beginOrders().body());
    persistAndReopen();
    ruleNotExecuted(7);
    settle(6, 1, Ending.RELEASED);

    assertThat(LongStream.of(5, 6, 7).mapToObj(slot -> claim(slot, 2, SealCheck.MATCHES)))
        .containsOnly(new SlotState.Settled(Fate.CANCELLED));
    assertThat(claim(later, 2, SealCheck.MATCHES)).isEqualTo(GRANTED);
  }

  @Test
  void aLaterLeaderCastsNoDoubtOnAResumptionThatGotEveryOrderBack() {
    apply(Command.Type.BEGIN_ERA, Command.beginEra(new SplittableRandom(1)).body());
    apply(Command.Type.BEGIN_ORDERS, Command.beginOrders().body());
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
    apply(Command.Type.BEGIN_ORDERS, Command.beginOrders().body());
    ruleNotExecuted(5);

    assertThat(claim(5, 1, SealCheck.MATCHES)).isEqualTo(GRANTED);
  }

  private void ruleNotExecuted(long slot) {
    var ruling = Settlement.ofForgotten(new SlotId(0, slot), Ending.RELEASED);
    apply(Command.Type.SETTLE, LedgerWire.SETTLEMENTS.encode(Settlements.of(ruling)));
  }

  @Test
  void howFarEachRailsReturnsWereReadOutlivesARestart() {
    returnsRead("bank-0", 1, 5000);
    returnsRead("bank-0", 2, 7000);
    returnsRead("bank-0", 2, 6000);
    persistAndReopen();
    assertThat(
            List.of(
                returnsRead("bank-0", 1, 0),
                returnsRead("bank-0", 2, 0),
                returnsRead("bank-1", 1, 0)))
        .containsExactly(5000L, 6000L, 0L);
  }

  @Test
  void aMalformedOrMisdirectedCommandChangesNothing() {
    machine = open(files, new Ledger.Shard(1, 2));
    byte[] otherShards = LedgerWire.BUNDLES.encode(List.of(bundle(5, 1, SealCheck.NOT_MADE)));
    assertThat(apply(Command.Type.PRESENT, otherShards)).isEmpty();
    for (Command.Type type : Command.Type.values()) {
      assertThat(apply(type, new byte[] {1, 9})).isEmpty();
    }
    assertThat(machine.store().uncheckedRuns()).isZero();
  }

  @Test
  void anAddedShardTakesOnlyWhatItsLogHasDealtItAndTheFirstThenRefusesThat() {
    var grown = new ShardMap(1, List.of(new ShardMap.Term(2, List.of(1L))));
    long moved =
        LongStream.iterate(Windows.SIZE, slot -> slot + Run.SLOTS)
            .filter(slot -> new SlotId(0, slot).run().shard(grown) == 1)
            .findFirst()
            .orElseThrow();
    byte[] movedClaim = LedgerWire.BUNDLES.encode(List.of(bundle(moved, 1, SealCheck.NOT_MADE)));
    byte[] oldClaim =
        LedgerWire.BUNDLES.encode(List.of(bundle(moved - Windows.SIZE, 1, SealCheck.NOT_MADE)));

    machine = open(files, new Ledger.Shard(1, () -> grown));
    assertThat(apply(Command.Type.PRESENT, movedClaim)).as("only this replica has heard").isEmpty();
    apply(Command.Type.FOLLOW_MAP, grown.toBytes());
    assertThat(apply(Command.Type.PRESENT, oldClaim)).isEmpty();
    assertThat(apply(Command.Type.PRESENT, movedClaim)).isPresent();

    persistAndReopen();
    apply(Command.Type.FOLLOW_MAP, ShardMap.of(1).toBytes());
    assertThat(apply(Command.Type.PRESENT, movedClaim)).as("as the first shard").isEmpty();
    assertThat(apply(Command.Type.PRESENT, oldClaim)).isPresent();
  }

  private LedgerMachine open(KeyValue store, Ledger.Shard shard) {
    return new LedgerMachine(shard, store, loop, Runnable::run, _ -> true);
  }

  private long returnsRead(String bank, long rail, long until) {
    byte[] word = ReturnsRead.FORMAT.encode(new ReturnsRead(bank, rail, until));
    return LedgerWire.NUMBER.decode(apply(Command.Type.RETURNS_READ, word).orElseThrow());
  }

  private void persistAndReopen() {
    machine.persist().join();
    machine = open(files, new Ledger.Shard(0, 1));
  }

  private LedgerMachine replayed(KeyValue store) {
    LedgerMachine opened = open(store, new Ledger.Shard(0, 1));
    for (long index = opened.appliedIndex() + 1; index <= log.size(); index++) {
      opened.apply(index, log.get((int) index - 1));
    }
    return opened;
  }

  private static Bundle bundle(long slot, long attempt, SealCheck seal) {
    var claim =
        new Presentation(
            new SlotId(0, slot),
            new Hash(slot, 0, 0, 0),
            seal,
            new Presentation.Claim("bank-0", attempt));
    return new Bundle(List.of(claim), new byte[20]);
  }

  private SlotState claim(long slot, long attempt, SealCheck seal) {
    byte[] request = LedgerWire.BUNDLES.encode(List.of(bundle(slot, attempt, seal)));
    return LedgerWire.STATES.decode(apply(Command.Type.PRESENT, request).orElseThrow()).getFirst();
  }

  private void settle(long slot, long attempt, Ending ending) {
    apply(
        Command.Type.SETTLE,
        LedgerWire.SETTLEMENTS.encode(
            Settlements.of(new Settlement(new SlotId(0, slot), attempt, ending))));
  }

  private void check(long windows) {
    apply(Command.Type.BEGIN_CHECK, LedgerWire.BEGIN_CHECK.encode(new Check.Begin(0, windows)));
    apply(
        Command.Type.FINISH_CHECK,
        LedgerWire.FINISH_CHECK.encode(new Check.Finish(0, Run.firstOf(windows), List.of())));
  }

  private Optional<byte[]> apply(Command.Type type, byte[] body) {
    log.add(Command.join(List.of(new Command(type, body))));
    return machine.apply(log.size(), log.getLast()).getFirst();
  }

  private static List<String> stored(KeyValue store) {
    var records = new ArrayList<String>();
    HexFormat hex = HexFormat.of();
    store.scan(
        new byte[0],
        new byte[] {-1},
        (key, value) -> records.add(hex.formatHex(key) + hex.formatHex(value)));
    return records;
  }
}
