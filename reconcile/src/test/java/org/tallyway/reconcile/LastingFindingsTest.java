package org.tallyway.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.testkit.MemoryKeyValue;

/** What later runs still name. Each row has files with a slash between, and the last's findings. */
class LastingFindingsTest extends InShorthand {
  @BeforeEach
  void payOne() {
    execute(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053 day=-4 to=0; credit 2 noref amount=0.01 / 053; debit 2 | ''
          053; debit 2 / 053 day=-4 to=0 opening=899; credit 2 noref amount=1 / 053 day=2 opening=898 | ''
          053 day=-4 to=1; credit 2 noref amount=0.01; debit 2 day=1 | credit
          053; debit 2 / 053 day=2; credit 2 noref amount=0.01 / 053 day=3 | returned
          """)
  void aCreditFromBeforeAnAccountWasPaidIsNoReturn(String story, String findings)
      throws IOException {
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2; debit 2 account=777; credit 2 reason=AC04 / 053 day=2 | altered @2
          053; debit 2; debit 2 account=777 / 053 day=2; credit 2 / 053 day=3 | altered @2
          053; debit 2; debit 2 account=777; credit 2 reason=FOCR / 053 day=2 | altered @2
          053; debit 2; debit 2; credit 2 reason=FOCR / 053 day=2 | ''
          """)
  void moneyFromThePayeeUndoesNoTransferToAStranger(String story, String findings)
      throws IOException {
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / 053 day=2; debit 2 sum batch=B / 053 day=3 | batch
          053; debit 2 sum batch=B / 054; debit 2 batch=B / 053 day=2 | ''
          054; debit 2 sum batch=B / 053; debit 2 / 053 day=2 | ''
          054; debit 2 batch=B / 053; debit 2 sum batch=B; debit 2 sum batch=B / 053 day=2 | batch
          053; debit 2 sum batch=B / 053 own=2; debit 2 sum batch=B / 054; debit 2 batch=B | batch
          053; debit 2; debit 2 noaccount code=CHRG / 053 day=2 | possible_fee
          053; debit 2; credit 2 noref noaccount text=Retoure / 053 day=2 | unchecked
          """)
  void aLineThatIsUndecidedStaysUntilItIsExplained(String story, String findings)
      throws IOException {
    play(story, findings);
    closing = List.of("1970-01-01", "1970-01-02");
    play("054; debit 1 noref noaccount code=CHRG", "fee");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053 own=2; debit 9 noref / 053 day=2 | unbacked
          053; debit 9 noref / 053 day=2 | unbacked
          054; debit 9 noref / 053 day=2 | ''
          """)
  void closingALineHidesNoEqualOneOnAnotherStatement(String story, String findings)
      throws IOException {
    closing = List.of("1970-01-01");
    read("053; debit 2; debit 9 noref");
    closing = List.of();
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table; debit 2 / table day=10; credit 9 noref / table day=11; credit 9 noref | credit, gap
          table day=10; credit 9 noref / table; debit 2 | gap
          table; debit 2 / table day=10; credit 9 noref / table day=5; credit 9 noref | credit
          """)
  void daysBetweenTablesAreAGapUntilTheyAreRead(String story, String findings) throws IOException {
    play(story, findings);
  }

  @Test
  void aGapBetweenTablesCanBeClosed() throws IOException {
    play("table; debit 2 / table day=10; credit 9 noref", "credit, gap");
    closing = List.of("1970-01-02");
    play("table day=11; credit 9 noref / table day=12; credit 9 noref", "credit");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table; debit 2; debit 9 noref undated / table day=2; credit 8 noref | credit, unbacked
          table; debit 2; credit 2 noref undated / table day=2; credit 8 noref | credit, returned
          """)
  void aStrayLineWithNoDateLasts(String story, String findings) throws IOException {
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          054 day=4; debit 9 noref / 053 day=2 | unbacked
          054 day=2; debit 9 noref / 054 day=2 | unbacked
          054 day=2; debit 9 noref / 053 day=2 | ''
          054 day=4; debit 9 noref id=A / 053 day=2 | ''
          """)
  void closingALineHidesNoEqualOneThatIsAdvisedLater(String story, String findings)
      throws IOException {
    closing = List.of("1970-01-01");
    read("053; debit 2; debit 9 noref id=A");
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / 053 day=2; credit 2 noref account=00002 | returned
          053; debit 2; credit 2 noref account=2 | returned
          054 day=2; credit 2 noref account=00002 / 053; debit 2 | returned
          053; debit 2; credit 2 noref account=20 | credit
          """)
  void aPayeeIsKnownWithOtherLeadingZeros(String story, String findings) throws IOException {
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 | ''
          053; debit 2 bic=BOTKJPJTXXX | ''
          table; debit 2 account=BOTKJPJT/002 | ''
          053; debit 2 bic=MHCBJPJT | altered @2
          053; debit 2 account=003 | altered @2
          053; debit 2 / 053 day=2; credit 2 noref | returned
          """)
  void anAccountThatBeginsWithABicIsKnownByItsNumber(String story, String findings)
      throws IOException {
    routing = "BOTKJPJT/";
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource({"''", "021000021/"})
  void aStatementsBicAltersNoAccountThatHasNone(String prefix) throws IOException {
    routing = prefix;
    play("053; debit 2 bic=CHASUS33", "");
    play("053 day=2; credit 2 noref bic=CHASUS33", "returned");
  }

  @Test
  void aReturnThatIsRecordedAfterItsDebitWasReadIsNamedUntilItIsBooked() throws IOException {
    play("053; debit 2", "");
    cameBack.put(2L, 200L);
    play("053 day=2", "unconfirmed_return @2");
    play("053 day=3 to=30 / 053 day=31", "unconfirmed_return @2");
    play("053 day=32; credit 2 reason=AC04", "");
  }

  @Test
  void aReturnThatIsRecordedWeeksLaterIsNamedToo() throws IOException {
    play("053; debit 2 / 053 day=2 to=40", "");
    cameBack.put(2L, 200L);
    changes.add(2L);
    play("053 day=41", "unconfirmed_return @2");
    play("053 day=42", "unconfirmed_return @2");
  }

  @Test
  void closingAPaymentHidesNoLaterReturnInTheLedger() throws IOException {
    closing = List.of(PREFIX + 2);
    read("053; debit 2; debit 2 amount=0.10");
    closing = List.of();
    play("053 day=2", "");
    cameBack.put(2L, 200L);
    assertThat(read("053 day=3")).singleElement().asString().endsWith("@2");
  }

  @Test
  void closingAReturnHidesNoLaterOneOfTheSameAmount() throws IOException {
    play("053; debit 2", "");
    cameBack.put(2L, 200L);
    changes.add(2L);
    closing = List.of(PREFIX + 2);
    play("053 day=2", "");
    closing = List.of();
    play("053 day=3", "");

    changes.addAll(List.of(2L, 2L));

    play("053 day=4", "unconfirmed_return @2");
    play("053 day=5", "unconfirmed_return @2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          054; debit 9 noref id=B at=15:00 / 054 day=2 | unbacked
          054; debit 9 noref id=B / 054 day=2 | unbacked
          054; debit 9 noref id=A at=09:00 / 054 day=2 | ''
          053 day=2 opening=898; credit 8 noref / 054 day=3 | ''
          """)
  void closingAnAdviceHidesNoOtherOfThatDay(String story, String findings) throws IOException {
    closing = List.of("1970-01-01");
    read("054; debit 2; debit 9 noref id=A at=09:00");
    closing = List.of();
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table; debit 2 / table day=3; debit 2 status=failed | unchecked @2
          table; debit 2 / table day=3; debit 2 status=failed; credit 9 noref | credit, unchecked @2
          table; debit 2; debit 2 status=failed day=3 | unchecked @2
          table day=3; debit 2 status=failed / table; debit 2 | unchecked @2
          table; debit 2 / table day=2; debit 2 status=failed / table day=3; credit 9 noref | credit, unchecked @2
          table day=2; debit 2 / table; debit 2 status=failed | ''
          """)
  void aFailureAfterADebitIsNamed(String story, String findings) throws IOException {
    play(story, findings);
    closing = List.of(PREFIX + 2);
    read("054");
    closing = List.of();
    play("054", "");
  }

  @Test
  void aRepeatOfAnAdviceThatAnEarlierReleaseKeptShowsOnItsOwnStatement() throws IOException {
    keepBareDebit(List.of());
    read("053 own=2 opening=50; debit 2");
    play("053; debit 2", "repeated @2");
  }

  @Test
  void aDebitThatIsRejectedAfterItWasReadIsNamed() throws IOException {
    ledger.put(2L, Optional.empty());
    play("053; debit 2", "in_doubt @2");
    play("053 day=2 to=40", "");
    ledger.put(2L, Optional.of(Fate.REJECTED));
    play("053 day=41", "unbacked @2");
  }

  @Test
  void aTrueReturnThatIsUndoneIsNamed() throws IOException {
    cameBack.put(2L, 200L);
    play("053; debit 2; credit 2 reason=AC04", "");
    cameBack.clear();
    play("053 day=2", "altered @2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / 053 day=2; debit 77 / 053 day=3 | unbacked
          table; debit 2 / table day=2; debit 77; debit 9 noref / table day=3; credit 1 noref | credit, unbacked, unbacked
          """)
  void aDayWithOnlyUnbackedDebitsIsRemembered(String story, String findings) throws IOException {
    play(story, findings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053 to=2 / 054 day=3; debit 2 / 053 day=5 | ''
          053 to=2 / 054 day=3; debit 2 / 053 day=5 to=12 | missing @2
          053 to=2 / 054 day=3; debit 2 / 053 day=5 to=30 / 053 day=31 | missing @2
          053 to=2 / 054 day=3; debit 2 / 053 day=5; debit 2 / 053 day=6 to=12 | ''
          054; debit 2 / table; credit 1 noref; credit 1 noref day=12 | credit, credit, missing @2
          """)
  void aDebitThatIsOnlyAdvisedMustBeBooked(String story, String findings) throws IOException {
    play(story, findings);
  }

  @Test
  void anotherAccountsDebitDoesNotReplaceOneThatAnEarlierReleaseKept() throws IOException {
    keepBareDebit(
        List.of(
            Span.whole(LocalDate.EPOCH, LocalDate.EPOCH)
                .of("DE00123456789012345671 EUR", Optional.empty(), Optional.empty(), 0)));
    String other = "053 id=B own=2 opening=50; debit 2 id=B";
    play(other, "possible_repeat @2");
    play(other, "possible_repeat @2");
    play("053; debit 2", "repeated @2");
  }

  @Test
  void anAdviceThatAnEarlierReleaseKeptMayBeBookedOnTheNextDay() throws IOException {
    keepBareDebit(List.of());
    play("053 day=2; debit 2", "possible_repeat @2");
    play("053 opening=900 / 054; debit 2", "");
  }

  @Test
  void aDebitThatAnEarlierReleaseReadInATableWasNoAdvice() throws IOException {
    keepBareDebit(List.of(Span.whole(LocalDate.EPOCH, LocalDate.EPOCH)));
    play("table day=2; debit 2", "repeated @2");
  }

  @Test
  void aDebitThatAnEarlierReleaseKeptIsARepeatOnceItsDayIsReadAgain() throws IOException {
    keepBareDebit(List.of());
    play("053 day=2 opening=898; debit 2", "possible_repeat @2");
    play("053 opening=900; debit 2", "repeated @2");
  }

  /** The first day's debit of payment 2, as release 0.3.0 stored it. */
  private void keepBareDebit(List<Span> spans) {
    Wire line =
        out ->
            out.number(0)
                .choice(Booking.Movement.PAY)
                .choice(Booking.Flow.OUT)
                .number(200)
                .number(0)
                .text("EUR")
                .text("")
                .optional(Optional.<Wire>of(day -> day.i64(0)))
                .text("")
                .text("");
    Wire lines = out -> out.list(List.of(line));
    byte[] key = ByteBuffer.allocate(10).put((byte) 'b').put((byte) 0).putLong(2).array();
    var store = new MemoryKeyValue();
    store.write(new Batch().put(key, lines.toBytes()));
    new StatementMemory(store, true).commit(spans);
    memory = store;
  }

  private void play(String story, String findings) throws IOException {
    assertThat(String.join(", ", read(story.split(" / ", -1)))).as(story).isEqualTo(findings);
  }
}
