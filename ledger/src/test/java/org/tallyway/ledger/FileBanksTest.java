package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.ledgerapi.Departure.NEVER;
import static org.tallyway.ledgerapi.Departure.UNNAMED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.gateway.ReturnChanges.Change;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledger.store.StoredSlot;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.ChangeQuery;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LateExecution;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Retelling;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.ClaimState;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;

/** What a shard records for banks that take files. */
class FileBanksTest {
  private static final SlotId SLOT = new SlotId(0, 5);
  private static final String BANK = "east";
  private static final SlotState EXECUTED = new SlotState.Settled(Fate.EXECUTED);

  private final Loop loop = new SimulatedClock().newLoop();
  private final MemoryKeyValue files = new MemoryKeyValue();
  private LedgerMachine machine = open();

  @Test
  void aHeldAttemptLeavesInOneFileThroughARestart() {
    assertThat(depart(2, BANK, UNNAMED, "a")).as("not claimed").isEqualTo(NEVER);
    present(new Presentation.Claim(BANK, 2));
    assertThat(depart(2, BANK, UNNAMED, UNNAMED)).isEqualTo(UNNAMED);
    assertThat(depart(2, "west", UNNAMED, "a")).isEqualTo(NEVER);
    assertThat(depart(2, BANK, UNNAMED, "a")).isEqualTo("a");
    reopen();
    assertThat(depart(2, BANK, UNNAMED, "b")).isEqualTo("a");
    assertThat(depart(2, BANK, UNNAMED, NEVER)).isEqualTo("a");
    assertThat(depart(2, BANK, "a", "b")).isEqualTo("b");
  }

  @Test
  void aFreezeKeepsAFileFromBeingMadeOrHandedOverAndStillAnswersQuestions() {
    var freeze = new Freeze("f", "", "why", "ann", 1, 0);
    String ticket = Departure.handedOver("a", "t");
    present(new Presentation.Claim(BANK, 2));
    depart(2, BANK, UNNAMED, "a");
    apply(
        Command.Type.FREEZES,
        new ShardFreezes.Offer(Freezes.of(freeze), ShardFreezes.Lack.NONE, "").toBytes());

    assertThat(
            List.of(
                depart(2, BANK, "a", ticket),
                depart(2, BANK, "a", "b"),
                depart(2, BANK, Departure.FROZEN, Departure.FROZEN)))
        .containsOnly(Departure.FROZEN);
    assertThat(depart(2, BANK, UNNAMED, UNNAMED)).isEqualTo("a");

    apply(
        Command.Type.FREEZES,
        new ShardFreezes.Offer(Freezes.of(freeze.liftedAt(2)), ShardFreezes.Lack.NONE, "")
            .toBytes());
    assertThat(depart(2, BANK, Departure.FROZEN, Departure.FROZEN)).isEqualTo("a");
    assertThat(depart(2, BANK, "a", ticket)).isEqualTo(ticket);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAttemptIsWithdrawnOnlyAfterACancellationAndUnderTheNameThatItHas(boolean byReceipt) {
    present(new Presentation.Claim(BANK, 2));
    depart(2, BANK, UNNAMED, "a");
    apply(Command.Type.PARK, LedgerWire.SLOTS.encode(List.of(SLOT)));
    assertThat(depart(2, BANK, "a", Departure.CANCELLED)).as("only parked").isEqualTo("a");

    if (byReceipt) {
      present(new Presentation.Cancel(true));
    } else {
      apply(Command.Type.RECALL, LedgerWire.SLOTS.encode(List.of(SLOT)));
    }
    var freeze = new Freeze("f", "", "why", "ann", 1, 0);
    apply(
        Command.Type.FREEZES,
        new ShardFreezes.Offer(Freezes.of(freeze), ShardFreezes.Lack.NONE, "").toBytes());
    reopen();
    assertThat(depart(2, BANK, UNNAMED, Departure.CANCELLED)).isEqualTo("a");
    assertThat(depart(2, BANK, "a", Departure.CANCELLED)).isEqualTo(Departure.CANCELLED);

    reopen();
    present(new Presentation.Claim(BANK, 3));
    assertThat(depart(2, BANK, "a", Departure.CANCELLED)).isEqualTo(Departure.CANCELLED);
    assertThat(depart(2, BANK, "a", Departure.handedOver("a", "t"))).isEqualTo(NEVER);
    assertThat(doubts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWithdrawalLearnsThatARollbackMayHaveLostACancellation(boolean held) {
    if (held) {
      present(new Presentation.Claim(BANK, 2));
      depart(2, BANK, UNNAMED, "a");
    }
    resume();

    assertThat(depart(2, BANK, "a", Departure.CANCELLED)).isEqualTo(Departure.BARRED);
  }

  @Test
  void anAttemptThatIsTakenBackFreesItsReceiptAndIsVoidForEver() {
    present(new Presentation.Claim(BANK, 2));
    depart(2, BANK, UNNAMED, "a");
    takeBack();
    reopen();
    assertThat(depart(2, BANK, "a", Departure.CANCELLED)).isEqualTo(Departure.CANCELLED);
    assertThat(machine.spending().look(SLOT)).isEqualTo(new SlotState.Open());
    assertThat(machine.store().parked().has(SLOT)).isTrue();

    reopen();
    present(new Presentation.Claim(BANK, 3));
    assertThat(depart(3, BANK, UNNAMED, "b")).isEqualTo("b");
    assertThat(depart(3, BANK, "b", Departure.CANCELLED)).as("the next attempt").isEqualTo("b");
    assertThat(depart(2, BANK, "a", Departure.CANCELLED)).isEqualTo(Departure.CANCELLED);

    settle(3, Ending.EXECUTED);
    reopen();
    assertThat(depart(2, BANK, "a", Departure.CANCELLED)).isEqualTo(Departure.CANCELLED);
    assertThat(depart(2, BANK, "a", Departure.handedOver("a", "t"))).isEqualTo(Departure.SPENT);
  }

  @Test
  void aCancellationPrevailsOverATakeBack() {
    present(new Presentation.Claim(BANK, 2));
    apply(Command.Type.RECALL, LedgerWire.SLOTS.encode(List.of(SLOT)));
    takeBack();

    depart(2, BANK, UNNAMED, Departure.CANCELLED);

    assertThat(new StoredSlot(machine.store(), SLOT, 0).state()).isEqualTo(ClaimState.CANCELLED);
  }

  @Test
  void nothingIsTakenBackUnderARollbacksBar() {
    present(new Presentation.Claim(BANK, 2));
    depart(2, BANK, UNNAMED, "a");
    takeBack();
    resume();

    assertThat(depart(2, BANK, "a", Departure.CANCELLED)).isEqualTo(Departure.BARRED);
    assertThat(machine.store().takeBacks().takenBackIn(SLOT)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"EXECUTE_LATE, true", "SILENT_EXECUTE_LATE, false"})
  void aLateAcceptanceIsAFactUnlessAnOlderReleaseLoggedIt(Command.Type type, boolean isFact) {
    present(new Presentation.Claim(BANK, 2));
    settle(2, Ending.REJECTED);
    apply(Command.Type.CLOSE_FACTS, Command.closeFacts(1).body());

    apply(type, LedgerWire.LATE_EXECUTION.encode(new LateExecution(SLOT, 2, BANK, false)));

    assertThat(machine.store().facts().hasOpen()).isEqualTo(isFact);
  }

  private void takeBack() {
    apply(Command.Type.TAKE_BACK, LedgerWire.SLOTS.encode(List.of(SLOT)));
  }

  @Test
  void anEndedAttemptLeavesInNoFileAndTheNextStartsAfresh() {
    present(new Presentation.Claim(BANK, 2));
    depart(2, BANK, UNNAMED, "a");
    settle(9, Ending.RELEASED);
    assertThat(depart(2, BANK, UNNAMED, "b")).as("another attempt's ending").isEqualTo("a");
    reopen();
    settle(2, Ending.RELEASED);
    present(new Presentation.Claim(BANK, 3));
    reopen();
    assertThat(depart(2, BANK, UNNAMED, "b")).isEqualTo(NEVER);
    assertThat(depart(3, BANK, UNNAMED, "b")).isEqualTo("b");
  }

  @Test
  void whatWasFreedAfterItLeftIsKnownOnceItsSuccessorIsPaidAndChecked() {
    for (long attempt = 2; attempt <= 5; attempt++) {
      present(new Presentation.Claim(BANK, attempt));
      if (attempt != 3) {
        depart(attempt, BANK, UNNAMED, "file-" + attempt);
      }
      assertThat(depart(attempt, BANK, Departure.FREED, Departure.FREED))
          .isNotEqualTo(Departure.FREED);
      settle(attempt, attempt == 5 ? Ending.EXECUTED : Ending.RELEASED);
      reopen();
    }
    apply(Command.Type.BEGIN_CHECK, LedgerWire.BEGIN_CHECK.encode(new Check.Begin(0, 1)));
    apply(
        Command.Type.FINISH_CHECK,
        LedgerWire.FINISH_CHECK.encode(new Check.Finish(0, 1, List.of())));
    reopen();

    assertThat(List.of(2, 3, 4, 5))
        .map(attempt -> depart(attempt, BANK, Departure.FREED, Departure.FREED))
        .containsExactly(Departure.FREED, Departure.SPENT, Departure.FREED, Departure.SPENT);
    assertThat(depart(2, BANK, UNNAMED, UNNAMED)).isEqualTo(Departure.SPENT);
  }

  /** So the gateway notes such a settlement unless it told the ledger of it itself. */
  @Test
  void whatWasFreedWithNoDepartureOnRecordReadsAsSpentOnceItsSuccessorIsPaid() {
    present(new Presentation.Claim(BANK, 2));
    settle(2, Ending.RELEASED);
    present(new Presentation.Claim(BANK, 3));
    depart(3, BANK, UNNAMED, "second");
    settle(3, Ending.EXECUTED);
    apply(Command.Type.BEGIN_CHECK, LedgerWire.BEGIN_CHECK.encode(new Check.Begin(0, 1)));
    apply(
        Command.Type.FINISH_CHECK,
        LedgerWire.FINISH_CHECK.encode(new Check.Finish(0, 1, List.of())));

    assertThat(depart(2, BANK, Departure.FREED, Departure.FREED)).isEqualTo(Departure.SPENT);
  }

  @ParameterizedTest
  @CsvSource({
    "REJECTED, '', false",
    "REJECTED, '', true",
    "RELEASED, '', false",
    "RELEASED, '', true",
    "RELEASED, cancelled, false",
    "RELEASED, cancelled, true",
    "RELEASED, claimed, true"
  })
  void whatItsBankPaysAfterAllReadsExecutedAndIsListedOnce(
      Ending first, String then, boolean checked) {
    present(new Presentation.Claim(BANK, 2));
    assertThat(executeLate(BANK)).as("its ending may be on its way").isFalse();
    settle(2, first);
    if (!then.isEmpty()) {
      present(then.equals("claimed") ? new Presentation.Claim(BANK, 3) : new Presentation.Cancel());
    }
    if (checked) {
      apply(Command.Type.BEGIN_CHECK, LedgerWire.BEGIN_CHECK.encode(new Check.Begin(0, 1)));
      apply(
          Command.Type.FINISH_CHECK,
          LedgerWire.FINISH_CHECK.encode(new Check.Finish(0, 1, List.of())));
    }
    assertThat(executeLate(BANK)).isTrue();
    reopen();
    assertThat(executeLate(BANK)).isTrue();
    assertThat(machine.spending().look(SLOT)).isEqualTo(EXECUTED);
    assertThat(depart(3, BANK, UNNAMED, "a")).isEqualTo(Departure.SPENT);
    assertThat(machine.store().returns().changes(new ChangeQuery(0, 0), 10))
        .containsExactly(new Change(1, SLOT.slot(), PaymentReport.of(PaymentOutcome.PAID), true));
  }

  @ParameterizedTest
  @CsvSource({
    "REJECTED, settled",
    "REJECTED, EXECUTED",
    "REJECTED, REJECTED",
    "RELEASED, EXECUTED",
    "RELEASED, REJECTED"
  })
  void whatItsBankAcceptsAfterAllIsInDoubtUntilItIsSettledOrRuledOn(Ending first, String end) {
    present(new Presentation.Claim(BANK, 2));
    assertThat(tellLate(BANK, false)).as("its ending may be on its way").isFalse();
    settle(2, first);
    present(new Presentation.Cancel());
    long ruling = Settlement.ofForgotten(SLOT, first).attempt();
    SlotState unpaid = machine.spending().look(SLOT);

    assertThat(tellLate(BANK, false)).isTrue();
    reopen();
    settle(ruling, Ending.RELEASED);
    assertThat(machine.spending().look(SLOT)).isInstanceOf(SlotState.NotYet.class);
    assertThat(doubts()).map(OpenClaim::slot).containsExactly(SLOT);
    assertThat(machine.openClaims().countOverdue()).isOne();

    if (end.equals("settled")) {
      executeLate(BANK);
    } else {
      settle(ruling, Ending.valueOf(end));
    }
    reopen();
    boolean paid = !end.equals("REJECTED");
    assertThat(machine.spending().look(SLOT)).isEqualTo(paid ? EXECUTED : unpaid);
    assertThat(machine.store().returns().changes(new ChangeQuery(0, 0), 10)).hasSize(paid ? 1 : 0);
    assertThat(doubts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "free, EXECUTED",
    "free, REJECTED",
    "checked, EXECUTED",
    "checked, REJECTED",
    "claimed, EXECUTED",
    "claimed, REJECTED"
  })
  void whatWasFreedIsNotSentAgainOnceItsBankHasAcceptedIt(String since, Ending ruled) {
    present(new Presentation.Claim(BANK, 2));
    depart(2, BANK, UNNAMED, "a");
    settle(2, Ending.RELEASED);
    if (since.equals("claimed")) {
      present(new Presentation.Claim(BANK, 3));
    } else if (since.equals("checked")) {
      apply(Command.Type.BEGIN_CHECK, LedgerWire.BEGIN_CHECK.encode(new Check.Begin(0, 1)));
      apply(
          Command.Type.FINISH_CHECK,
          LedgerWire.FINISH_CHECK.encode(new Check.Finish(0, 1, List.of())));
    }

    assertThat(tellLate(BANK, false)).isTrue();
    reopen();
    assertThat(Departure.isFile(depart(3, BANK, UNNAMED, "b"))).isFalse();
    settle(3, Ending.RELEASED);
    present(new Presentation.Claim(BANK, 4));

    assertThat(machine.spending().look(SLOT)).isInstanceOf(SlotState.NotYet.class);
    assertThat(doubts()).map(OpenClaim::slot).containsExactly(SLOT);
    settle(Settlement.ofForgotten(SLOT, ruled).attempt(), ruled);
    assertThat(machine.spending().look(SLOT))
        .isEqualTo(new SlotState.Settled(Fate.valueOf(ruled.name())));
    assertThat(doubts()).isEmpty();
  }

  @Test
  void anotherBanksWordCorrectsNothing() {
    present(new Presentation.Claim(BANK, 2));
    settle(2, Ending.REJECTED);
    executeLate("west");
    tellLate("west", false);
    assertThat(machine.spending().look(SLOT)).isEqualTo(new SlotState.Settled(Fate.REJECTED));
  }

  @ParameterizedTest
  @CsvSource({"REJECTED, true", "REJECTED, false", "CANCELLED, true", "CANCELLED, false"})
  void afterARollbackNothingReadsUnpaidUntilItsBankHasRetoldWhatItPaidLate(
      Fate before, boolean paidLate) {
    assertThat(retell(Retelling.offer(BANK))).isEqualTo(Retelling.NONE);
    present(new Presentation.Claim(BANK, 2));
    settle(2, before == Fate.REJECTED ? Ending.REJECTED : Ending.RELEASED);
    present(new Presentation.Cancel());
    resume();
    reopen();
    assertThat(machine.spending().look(SLOT)).isInstanceOf(SlotState.NotYet.class);
    assertThat(machine.reporting().handOvers(new HandOvers.Query(BANK, SlotId.FIRST, 9)).items())
        .allMatch(item -> item.fate().isEmpty());

    long asked = retell(Retelling.offer(BANK));
    List<LateExecution> words =
        paidLate ? List.of(new LateExecution(SLOT, 2, BANK, true)) : List.of();
    assertThat(retell(new Retelling(BANK, words, asked))).isEqualTo(Retelling.NONE);
    reopen();
    assertThat(machine.spending().look(SLOT))
        .isEqualTo(paidLate ? EXECUTED : new SlotState.Settled(before));
  }

  @ParameterizedTest
  @CsvSource({"open", "held", "presented since"})
  void aLateExecutionIsTakenThoughTheRollbackLostTheRejectionToo(String copy) {
    if (copy.equals("held")) {
      present(new Presentation.Claim(BANK, 2));
    }
    resume();
    if (copy.equals("presented since")) {
      var asked =
          new Presentation(
              SLOT, Hash.ZERO, Presentation.SealCheck.MATCHES, new Presentation.Cancel());
      machine.spending().present(List.of(new Bundle(List.of(asked), new byte[20])));
    }
    assertThat(executeLate(BANK)).isTrue();
    assertThat(machine.spending().look(SLOT)).isEqualTo(EXECUTED);
  }

  @Test
  void aRetellingAnswersOnlyItsOwnRollbackAndAPersonCanStandInForIt() {
    retell(Retelling.offer(BANK));
    present(new Presentation.Claim(BANK, 2));
    settle(2, Ending.REJECTED);
    resume();
    long first = retell(Retelling.offer(BANK));
    resume();
    retell(new Retelling(BANK, List.of(), first));
    assertThat(machine.spending().look(SLOT)).isInstanceOf(SlotState.NotYet.class);

    settle(Settlement.ofForgotten(SLOT, Ending.REJECTED).attempt(), Ending.REJECTED);
    assertThat(machine.spending().look(SLOT)).isEqualTo(new SlotState.Settled(Fate.REJECTED));
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void anExecutionUnderTheBarIsListedOnce(boolean held, boolean ruled) {
    if (held) {
      present(new Presentation.Claim(BANK, 2));
    }
    resume();

    long attempt = ruled ? Settlement.ofForgotten(SLOT, Ending.EXECUTED).attempt() : 2;
    settle(attempt, Ending.EXECUTED);
    settle(attempt, Ending.EXECUTED);

    assertThat(machine.store().returns().changes(new ChangeQuery(0, 0), 10))
        .singleElement()
        .matches(Change::executionOnly);
  }

  @Test
  void anotherBanksRejectionWaitsForNoRetelling() {
    retell(Retelling.offer("west"));
    present(new Presentation.Claim(BANK, 2));
    settle(2, Ending.REJECTED);
    resume();
    assertThat(machine.spending().look(SLOT)).isEqualTo(new SlotState.Settled(Fate.REJECTED));
  }

  private void resume() {
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
  }

  private long retell(Retelling told) {
    return LedgerWire.NUMBER.decode(apply(Command.Type.RETELL, LedgerWire.RETELLING.encode(told)));
  }

  private String depart(long attempt, String bank, String expected, String file) {
    var departure = new Departure(new HeldAttempt(SLOT, attempt), bank, expected, file);
    return LedgerWire.FILES
        .decode(apply(Command.Type.DEPART, LedgerWire.DEPARTURES.encode(List.of(departure))))
        .getFirst();
  }

  private boolean executeLate(String bank) {
    return tellLate(bank, true);
  }

  private List<OpenClaim> doubts() {
    return machine.openClaims().doubts(new DoubtQuery(List.of(), SlotId.FIRST, 10));
  }

  private boolean tellLate(String bank, boolean settled) {
    byte[] word = LedgerWire.LATE_EXECUTION.encode(new LateExecution(SLOT, 2, bank, settled));
    return LedgerWire.YES_OR_NO.decode(apply(Command.Type.EXECUTE_LATE, word));
  }

  private void present(Presentation.Intent intent) {
    var presented = new Presentation(SLOT, Hash.ZERO, Presentation.SealCheck.NOT_MADE, intent);
    apply(
        Command.Type.PRESENT,
        LedgerWire.BUNDLES.encode(List.of(new Bundle(List.of(presented), new byte[20]))));
  }

  private void settle(long attempt, Ending ending) {
    apply(
        Command.Type.SETTLE,
        LedgerWire.SETTLEMENTS.encode(Settlements.of(new Settlement(SLOT, attempt, ending))));
  }

  private byte[] apply(Command.Type type, byte[] body) {
    return machine
        .apply(machine.appliedIndex() + 1, Command.join(List.of(new Command(type, body))))
        .getFirst()
        .orElseThrow();
  }

  private void reopen() {
    machine.persist().join();
    machine = open();
  }

  private LedgerMachine open() {
    return new LedgerMachine(new Ledger.Shard(0, 1), files, loop, Runnable::run, _ -> true);
  }
}
