package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.ledgerapi.Return.Source.BANK;
import static org.tallyway.ledgerapi.Return.Source.STATEMENT;
import static org.tallyway.protocol.decision.PaymentOutcome.PAID;
import static org.tallyway.protocol.decision.PaymentOutcome.REJECTED;
import static org.tallyway.protocol.decision.PaymentOutcome.RETURNED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.ReturnChanges.Change;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.ChangeQuery;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;

/** What a shard records of money that came back, and of banks' codes. */
class ReturnsTest {
  private static final SlotId SLOT = new SlotId(0, 5);
  private static final long AMOUNT = 12_550;

  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private MemoryKeyValue files = new MemoryKeyValue();
  private LedgerMachine machine = open();

  @Test
  void aPaymentStaysPaidUntilAllOfItIsBack() {
    end(SLOT, Settlement.Ending.EXECUTED);
    assertThat(part(STATEMENT, "a", 500)).isEqualTo(PaymentReport.of(PAID, 500, ""));
    reopen();
    assertThat(part(STATEMENT, "a", 500))
        .as("the same again")
        .isEqualTo(PaymentReport.of(PAID, 500, ""));
    assertThat(part(STATEMENT, "b", 500).returnedMinor()).isEqualTo(1000);
    assertThat(machine.store().returns().from(SlotId.FIRST, 10)).isEmpty();
    assertThat(part(STATEMENT, "c", AMOUNT - 1000).outcome()).isEqualTo(RETURNED);
    assertThat(machine.store().returns().from(SlotId.FIRST, 10)).containsExactly(SLOT);
  }

  @Test
  void aStatementNeverOverrulesAnUndoAndAPersonMay() {
    end(SLOT, Settlement.Ending.EXECUTED);
    Return whole = Return.onStatement(SLOT, Return.WHOLE);
    assertThat(record(whole).outcome()).isEqualTo(RETURNED);
    record(new Return(SLOT, false));
    assertThat(record(whole)).isEqualTo(PaymentReport.of(PAID));
    reopen();
    assertThat(record(Return.onStatement(SLOT, new Return.Part(STATEMENT, "total", 500, AMOUNT))))
        .isEqualTo(PaymentReport.of(PAID));
    assertThat(record(new Return(SLOT, true)).outcome()).isEqualTo(RETURNED);
  }

  @Test
  void moneyThatTwoSourcesSawCountsOnceAndALateTotalLowersNothing() {
    end(SLOT, Settlement.Ending.EXECUTED);
    part(BANK, "total", 8000);
    assertThat(part(STATEMENT, "a", 8000)).isEqualTo(PaymentReport.of(PAID, 8000, ""));
    assertThat(part(BANK, "total", 9000).returnedMinor()).isEqualTo(9000);
    assertThat(part(BANK, "total", 8000).returnedMinor()).isEqualTo(9000);
    assertThat(changes(0)).hasSize(2);
  }

  @Test
  void everyChangeIsListedOnceAndInOrderThroughARestart() {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(new Return(SLOT, Return.WHOLE, "AC04"));
    record(new Return(SLOT, Return.WHOLE, "MS03"));
    reopen();
    record(new Return(SLOT, false));
    record(new Return(SLOT, false));
    record(new Return(SLOT, true));
    record(new Return(SLOT.next(), true));

    assertThat(changes(0))
        .map(Change::after)
        .containsExactly(
            PaymentReport.of(RETURNED, 0, "AC04"),
            PaymentReport.of(PAID),
            PaymentReport.of(RETURNED));
    assertThat(changes(changes(0).get(1).number())).containsExactly(changes(0).getLast());
    assertThat(machine.store().returns().changes(new ChangeQuery(0, 0), 2))
        .isEqualTo(changes(0).subList(0, 2));
    assertThat(machine.store().returns().changes(new ChangeQuery(1, 0), 2)).isEmpty();
  }

  @Test
  void aCursorFromBeforeARollbackMissesNoLaterChange() {
    end(SLOT, Settlement.Ending.EXECUTED);
    long forgottenChanges = 1_000_000;
    apply(Command.Type.RESUME, new Resumption(1, List.of(0L)).toBytes());
    record(new Return(SLOT, true));
    assertThat(changes(forgottenChanges)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 500, 100, 501", "2, 500, 100, 510", "1, 0, 130, 0", "2, 0, 130, 0"})
  void norDoesOneFromResumptionsThatEveryWatchHasForgotten(
      int forgotten, long height, long laterWindows, long laterHeight) {
    end(SLOT, Settlement.Ending.EXECUTED);
    for (int era = 0; era < forgotten; era++) {
      apply(Command.Type.RESUME, new Resumption(era, List.of(100L), height).toBytes());
    }
    record(new Return(SLOT, true));
    long cursor = changes(0).getLast().number();

    files = new MemoryKeyValue();
    machine = open();
    end(SLOT, Settlement.Ending.EXECUTED);
    apply(Command.Type.RESUME, new Resumption(9, List.of(laterWindows), laterHeight).toBytes());
    record(new Return(SLOT, true));

    assertThat(changes(cursor)).hasSize(1);
  }

  @Test
  void theLastReleasesReturnsAreKeptAndJoinTheList() {
    end(SLOT, Settlement.Ending.EXECUTED);
    apply(
        Command.Type.UNNUMBERED_RETURN,
        new Encoder().u8(Wire.VERSION).put(SLOT).bool(true).toArray());
    reopen();
    assertThat(report()).isEqualTo(PaymentReport.of(RETURNED));

    apply(Command.Type.NUMBER_RETURNS, LedgerWire.DONE.encode(true));
    reopen();
    assertThat(report()).isEqualTo(PaymentReport.of(RETURNED));
    assertThat(changes(0)).map(Change::slot).containsExactly(SLOT.slot());
    assertThat(record(new Return(SLOT, false))).isEqualTo(PaymentReport.of(PAID));
  }

  @Test
  void aRejectionKeepsItsCode() {
    end(SLOT, Settlement.Ending.REJECTED);
    reopen();
    assertThat(report()).isEqualTo(PaymentReport.of(REJECTED, 0, "AC04"));
  }

  @Test
  void theLastReleasesGroundsAreStillRead() {
    end(SLOT, Settlement.Ending.REJECTED);
    apply(Command.Type.EXPLAIN, new Encoder().u8(Wire.VERSION).put(SLOT).text("closed").toArray());
    reopen();
    assertThat(machine.store().rejections().of(SLOT)).isEqualTo(new Grounds(SLOT, "closed", ""));
  }

  private PaymentReport part(Return.Source source, String id, long minor) {
    return record(new Return(SLOT, new Return.Part(source, id, minor, AMOUNT), ""));
  }

  private PaymentReport record(Return word) {
    return LedgerWire.REPORT.decode(apply(Command.Type.RETURN, LedgerWire.RETURN.encode(word)));
  }

  private PaymentReport report() {
    return machine
        .reporting()
        .outcomes(List.of(new OutcomeQuery(SLOT, Optional.empty())))
        .getFirst();
  }

  private List<Change> changes(long after) {
    return machine.store().returns().changes(new ChangeQuery(0, after), 100);
  }

  @Test
  void aReturnThatComesWithItsSettlementCountsOnlyIfThatDoes() {
    claim(SLOT);
    for (long attempt : new long[] {4, 2}) {
      assertThat(changes(0)).isEmpty();
      apply(
          Command.Type.SETTLE_AND_RETURN,
          LedgerWire.SETTLEMENTS_AND_RETURNS.encode(
              new Settlements(
                  List.of(new Settlement(SLOT, attempt, Settlement.Ending.EXECUTED)),
                  List.of(),
                  List.of(new Return(SLOT, Return.WHOLE, "AC04", "bank-0")))));
    }
    reopen();

    assertThat(changes(0))
        .extracting(Change::after)
        .containsExactly(PaymentReport.of(PaymentOutcome.RETURNED, 0, "AC04"));
  }

  private void claim(SlotId slot) {
    var claim =
        new Presentation(
            slot, Hash.ZERO, Presentation.SealCheck.NOT_MADE, new Presentation.Claim("bank-0", 2));
    apply(
        Command.Type.PRESENT,
        LedgerWire.BUNDLES.encode(List.of(new Bundle(List.of(claim), new byte[20]))));
  }

  private void end(SlotId slot, Settlement.Ending ending) {
    claim(slot);
    apply(
        Command.Type.SETTLE,
        LedgerWire.SETTLEMENTS.encode(
            new Settlements(
                List.of(new Settlement(slot, 2, ending)),
                List.of(Grounds.of(slot, "AC04", "closed")))));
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

  @Test
  void aReturnFromBeforeARollbackIsInDoubtUntilAPersonConfirmsItOrTakesItBack() {
    end(SLOT, Settlement.Ending.EXECUTED);
    var banks = new Return(SLOT, Return.WHOLE, "", "bank-0");
    record(banks);
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
    record(banks);
    assertThat(report().outcome()).isEqualTo(PaymentOutcome.UNKNOWN);

    record(new Return(SLOT, true));
    reopen();
    assertThat(report().outcome()).isEqualTo(RETURNED);

    apply(Command.Type.RESUME, new Resumption(8, List.of(1L)).toBytes());
    assertThat(report().outcome()).isEqualTo(PaymentOutcome.UNKNOWN);
    record(new Return(SLOT, false));
    assertThat(report().outcome()).isEqualTo(PAID);
  }

  @Test
  void noListShowsSuchAReturnUntilItIsConfirmed() {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(new Return(SLOT, true));
    reopen();
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
    var query = new HandOvers.Query("bank-0", SlotId.FIRST, 9);

    assertThat(machine.store().returns().from(SlotId.FIRST, 10)).isEmpty();
    assertThat(changes(0)).isEmpty();
    assertThat(machine.reporting().handOvers(query).items())
        .containsExactly(new HandOvers.Item(SLOT.slot(), Optional.empty()));

    record(new Return(SLOT, true));
    assertThat(machine.store().returns().from(SlotId.FIRST, 10)).containsExactly(SLOT);
    assertThat(changes(1)).map(Change::after).containsExactly(PaymentReport.of(RETURNED));
    assertThat(machine.reporting().handOvers(query).items()).allMatch(HandOvers.Item::returned);
  }

  @Test
  void suchAReturnIsInTheListOfDoubts() {
    var later = new SlotId(0, 7);
    for (SlotId slot : List.of(SLOT, SLOT.next(), later)) {
      end(slot, Settlement.Ending.EXECUTED);
    }
    part(STATEMENT, "a", 500);
    reopen();
    record(new Return(later, true));
    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());

    OpenClaim first = OpenClaim.ofReturn(SLOT, "bank-0");
    OpenClaim second = OpenClaim.ofReturn(later, "bank-0");
    assertThat(doubts(SlotId.FIRST, 1)).containsExactly(first);
    assertThat(doubts(SLOT.next(), 10)).containsExactly(second);
    assertThat(machine.openClaims().countOverdue()).isEqualTo(2);
    assertThat(machine.openClaims().doubts(new DoubtQuery(List.of("bank-0"), SlotId.FIRST, 10)))
        .as("what a sweep would fence")
        .isEmpty();

    record(new Return(SLOT, false));
    assertThat(doubts(SlotId.FIRST, 10)).containsExactly(second);
    reopen();
    assertThat(doubts(SlotId.FIRST, 10)).containsExactly(second);
    record(new Return(later, true));
    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBanksWordThatMayRepeatAnUndoneOneIsInDoubtAfterARollback(boolean undoneAgainFirst) {
    end(SLOT, Settlement.Ending.EXECUTED);
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
    if (undoneAgainFirst) {
      record(new Return(SLOT, false));
    }
    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();
    var banks = new Return(SLOT, Return.WHOLE, "", "bank-0");

    record(banks);

    assertThat(report())
        .as("which a log's own 'paid' does not outweigh")
        .isEqualTo(PaymentReport.UNKNOWN);
    assertThat(doubts(SlotId.FIRST, 10)).map(OpenClaim::slot).containsExactly(SLOT);
    reopen();
    assertThat(report()).isEqualTo(PaymentReport.UNKNOWN);
    record(new Return(SLOT, false));
    record(banks);
    assertThat(report().outcome()).isEqualTo(PAID);
    assertThat(changes(0)).map(Change::after).containsOnly(PaymentReport.of(PAID));
  }

  @Test
  void aBanksWordIsNotDoubtedIfAPersonHasSaidAsMuchOrThePaymentIsNewer() {
    var newer = new SlotId(0, Windows.firstSlot(1));
    end(SLOT, Settlement.Ending.EXECUTED);
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
    end(newer, Settlement.Ending.EXECUTED);
    record(new Return(SLOT, true));

    record(new Return(SLOT, Return.WHOLE, "AC04", "bank-0"));
    record(new Return(newer, Return.WHOLE, "", "bank-0"));

    assertThat(machine.store().returns().from(SlotId.FIRST, 10)).containsExactly(SLOT, newer);
    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();
  }

  @Test
  void aBanksUndoOfAReturnInDoubtIsListed() {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(new Return(SLOT, Return.WHOLE, "", "bank-0"));
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());

    record(new Return(SLOT, Return.UNDO, "", "bank-0"));

    assertThat(changes(1)).map(Change::after).containsExactly(PaymentReport.of(PAID));
  }

  private List<OpenClaim> doubts(SlotId from, int limit) {
    return machine.openClaims().doubts(new DoubtQuery(List.of(), from, limit));
  }

  @Test
  void aPartFromBeforeARollbackIsInDoubtUntilAPersonGivesTheTotal() {
    end(SLOT, Settlement.Ending.EXECUTED);
    part(STATEMENT, "a", 500);
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());
    assertThat(report().outcome()).isEqualTo(PaymentOutcome.UNKNOWN);
    assertThat(part(STATEMENT, "b", 100).outcome()).isEqualTo(PaymentOutcome.UNKNOWN);

    assertThat(part(Return.Source.PERSON, "", 600)).isEqualTo(PaymentReport.of(PAID, 600, ""));
    assertThat(report().returnedMinor()).isEqualTo(600);
  }

  @Test
  void theUndoOfAReturnThatARollbackLostIsListedOnce() {
    end(SLOT, Settlement.Ending.EXECUTED);
    apply(Command.Type.RESUME, new Resumption(7, List.of(1L)).toBytes());

    record(new Return(SLOT, false));
    record(new Return(SLOT, false));

    assertThat(changes(0)).map(Change::after).containsExactly(PaymentReport.of(PAID));
  }

  /** Each word is an amount, or 0 for all, then a code and an id, where "-" is none. */
  @ParameterizedTest
  @CsvSource({
    "0 MS03 -, 0 AC04 -, true",
    "0 MS03 -, 500 - -, true",
    "900 - -, 500 - -, true",
    "0 AC04 r1, 0 AC04 r2, true",
    "0 - r1, 0 - r2, true",
    "0 AC04 -, 0 ac04 -, false",
    "0 AC04 -, 0 - -, false",
    "0 - -, 0 AC04 -, false",
    "0 AC04 -, 0 AC04 r1, false",
    "0 MS03 r1, 0 AC04 r1, false"
  })
  void aBanksNewReturnCountsAfterAnUndo(String first, String second, boolean counts) {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(listed(first, false));
    record(new Return(SLOT, false));
    reopen();
    assertThat(record(listed(first, true))).isEqualTo(PaymentReport.of(PAID));

    assertThat(record(listed(second, true)).equals(PaymentReport.of(PAID))).isNotEqualTo(counts);

    record(new Return(SLOT, false));
    reopen();
    assertThat(List.of(record(listed(first, false)), record(listed(second, false))))
        .containsOnly(PaymentReport.of(PAID));
  }

  @Test
  void noRepeatOfAListOverrulesAnUndoInAnyOrder() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      files = new MemoryKeyValue();
      machine = open();
      end(SLOT, Settlement.Ending.EXECUTED);
      List<String> list = new ArrayList<>();
      for (int item = 0; item < 6; item++) {
        list.add(
            String.join(
                " ",
                List.of("0", "300", "500").get(random.nextInt(3)),
                List.of("-", "AC04", "MS03").get(random.nextInt(3)),
                List.of("-", "r1", "r2").get(random.nextInt(3))));
        Return word = listed(list.getLast(), random.nextBoolean(), item);
        assertThat(LedgerWire.RETURN.decode(LedgerWire.RETURN.encode(word))).isEqualTo(word);
        record(word);
        record(new Return(SLOT, false));
        reopen();
        Collections.shuffle(list, random);
        assertThat(list.stream().map(each -> record(listed(each, false))))
            .as("seed %s: %s", seed, list)
            .containsOnly(PaymentReport.of(PAID));
      }
    }
  }

  @Test
  void anEarlierReleasesUndoCoversWhatGatewaysFindAsTheyStart() {
    end(SLOT, Settlement.Ending.EXECUTED);
    var unlisted = new Return(SLOT, Return.WHOLE, "AC04", "bank-0");
    record(new Return(SLOT, Return.WHOLE, "MS03", "bank-0"));
    record(new Return(SLOT, false));
    assertThat(record(unlisted)).as("it replays as it did").isEqualTo(PaymentReport.of(PAID));

    assertThat(Stream.of("0 MS03 -", "0 AC04 -", "500 - -").map(its -> record(listed(its, true))))
        .containsOnly(PaymentReport.of(PAID));
    assertThat(record(listed("0 AC04 -", false))).isEqualTo(PaymentReport.of(PAID));
    assertThat(record(listed("0 AC01 -", false)).outcome()).isEqualTo(RETURNED);
  }

  @Test
  void anUndoCoversAReturnThatOnlyALookUpHadFound() {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(listed("500 - -", false));
    record(new Return(SLOT, Return.WHOLE, "", "bank-0"));
    record(new Return(SLOT, false));

    assertThat(record(listed("0 AC04 -", false))).isEqualTo(PaymentReport.of(PAID));
  }

  @ParameterizedTest
  @CsvSource({
    "0 AC04 -, 0 AC04 -, true",
    "0 - -, 0 AC04 -, true",
    "0 AC04 -, 0 AC04 r1, true",
    "500 - -, 500 - -, true",
    "0 AC04 r1, 0 AC04 r1, false"
  })
  void aFurtherItemThatIsLikeAnUndoneOneGoesToAPerson(String first, String second, boolean goes) {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(listed(first, false));
    record(new Return(SLOT, false));
    record(listed(first, true));
    assertThat(doubts(SlotId.FIRST, 10)).as("a second reading").isEmpty();

    assertThat(record(listed(second, false, 1))).isEqualTo(PaymentReport.of(PAID));
    reopen();
    record(listed(first, true));
    assertThat(doubts(SlotId.FIRST, 10)).hasSize(goes ? 1 : 0).allMatch(OpenClaim::cameBack);

    record(new Return(SLOT, false));
    reopen();
    assertThat(record(listed(second, true, 1))).isEqualTo(PaymentReport.of(PAID));
    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();
  }

  @Test
  void anUndoCoversAnItemThatWasListedTwiceByThen() {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(listed("0 AC04 -", false, 1));
    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();
    record(new Return(SLOT, false));

    record(listed("0 AC04 -", true, 0));
    record(listed("0 AC04 -", true, 1));

    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0 MS03 -, 1", "0 AC04 -, 1", "500 - -, 0"})
  void whatAnEarlierReleasesUndoMayNotHaveMeantGoesToAPerson(String second, int earlier) {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(new Return(SLOT, Return.WHOLE, "MS03", "bank-0"));
    record(new Return(SLOT, false));
    record(listed("0 MS03 -", true));
    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();

    assertThat(record(listed(second, true, earlier))).isEqualTo(PaymentReport.of(PAID));
    assertThat(doubts(SlotId.FIRST, 10)).map(OpenClaim::slot).containsExactly(SLOT);

    assertThat(record(new Return(SLOT, true)).outcome()).isEqualTo(RETURNED);
    assertThat(doubts(SlotId.FIRST, 10)).isEmpty();
  }

  private static Return listed(String word, boolean foundAtStart) {
    return listed(word, foundAtStart, 0);
  }

  private static Return listed(String word, boolean foundAtStart, int earlier) {
    String[] said = word.replace("-", "").split(" ", -1);
    long minor = Long.parseLong(said[0]);
    return new Return(
        SLOT,
        minor == 0 ? Return.WHOLE : new Return.Part(BANK, "total", minor, AMOUNT),
        said[1],
        "bank-0",
        false,
        Optional.of(new Return.Listing(said[2], foundAtStart, earlier)));
  }

  @Test
  void aBanksWordCountsOnlyForWhatWentToIt() {
    end(SLOT, Settlement.Ending.EXECUTED);

    assertThat(record(new Return(SLOT, Return.WHOLE, "", "bank-1")).outcome()).isEqualTo(PAID);
    assertThat(record(new Return(SLOT, Return.WHOLE, "", "bank-0")).outcome()).isEqualTo(RETURNED);
  }

  @Test
  void aBanksWordThatAPersonTookBackCountsNoMoreButANewOneDoes() {
    end(SLOT, Settlement.Ending.EXECUTED);
    var part = new Return(SLOT, new Return.Part(BANK, "total", 500, AMOUNT), "", "bank-0");
    var whole = new Return(SLOT, Return.WHOLE, "", "bank-0");
    record(part);
    record(new Return(SLOT, false));
    reopen();
    assertThat(record(part)).isEqualTo(PaymentReport.of(PAID));

    assertThat(record(whole).outcome()).isEqualTo(RETURNED);
    record(new Return(SLOT, false));
    assertThat(List.of(record(whole), record(part))).containsOnly(PaymentReport.of(PAID));
    assertThat(record(new Return(SLOT, true)).outcome()).isEqualTo(RETURNED);
  }

  @Test
  void aBanksLastTurnStandsInWhateverOrderItsWordsCome() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var slot = new SlotId(0, seed);
      end(slot, Settlement.Ending.EXECUTED);
      int turns = 1 + random.nextInt(5);
      var words = new ArrayList<>(List.of(new Return(slot, Return.WHOLE, "AC04", "bank-0")));
      for (int turn = 1; turn <= turns; turn++) {
        words.addAll(Collections.nCopies(2, inTurn(slot, turn % 2 == 1, turn)));
      }
      Collections.shuffle(words, random);
      PaymentOutcome outcome = PAID;
      for (Return word : words) {
        outcome = record(word).outcome();
        if (random.nextInt(4) == 0) {
          reopen();
        }
      }
      assertThat(outcome).as("seed " + seed).isEqualTo(turns % 2 == 1 ? RETURNED : PAID);
    }
  }

  @Test
  void aPersonOverrulesABanksTurnUntilItsNextAndTheBankTakesBackOnlyItsOwnReturn() {
    end(SLOT, Settlement.Ending.EXECUTED);
    record(inTurn(SLOT, true, 10));
    record(new Return(SLOT, false));
    assertThat(record(inTurn(SLOT, true, 10)).outcome()).isEqualTo(PAID);
    assertThat(record(inTurn(SLOT, true, 12)).outcome()).isEqualTo(RETURNED);
    assertThat(record(inTurn(SLOT, false, 13)).outcome()).isEqualTo(PAID);

    record(new Return(SLOT, true));

    assertThat(record(inTurn(SLOT, false, 15)).outcome()).isEqualTo(RETURNED);
  }

  private static Return inTurn(SlotId slot, boolean isReturn, long turn) {
    return Return.inTurn(slot, isReturn ? Return.WHOLE : Return.UNDO, "", "bank-0", turn);
  }
}
