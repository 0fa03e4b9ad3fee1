package org.tallyway.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.testkit.MemoryKeyValue;

/**
 * Short stories of statements. Each row has the files with a slash between them, the last one's
 * findings, and all that was written to the ledger.
 */
class StoriesTest extends InShorthand {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          052 noperiod; debit 2 at=09:10 / 052 noperiod; debit 2 at=15:40 | repeated @2 |
          053 number=1 noperiod; debit 2 / 053 number=2 noperiod; debit 2 | repeated @2 |
          053; debit 2 id=A / 053; debit 2 id=A / 053 day=2; credit 2 reason=MS03 | altered @2 |
          053 to=7; debit 2 / 053 to=7 own=2; debit 2 day=3 | repeated @2 |
          053; debit 2 / 053 day=2 / 053 day=3; credit 1 noref noaccount day=1; debit 2 | credit, repeated @2 |
          053; debit 2 / 054 day=2; debit 2 reversal / 054 day=2; credit 2 reason=AC04 | altered @2 |
          054; debit 2 batch=A / 054; debit 2 batch=B / 053; debit 2 sum batch=A; debit 2 sum batch=B | repeated @2 |
          table opening=9; debit 2 / table opening=7; debit 2 | repeated @2 |
          table own=1; debit 2 / table own=2; debit 2 | repeated @2 |
          """)
  void twoBookingsAreNotTakenForOne(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          054; debit 2 id=A at=23:30 / 053 / 053 day=2; debit 2 id=A | |
          054; debit 2 at=23:30 / 053 / 053 day=2; debit 2 | |
          053; debit 2 / 054; credit 2 amount=1 reason=AC06 id=R / 053 day=2; credit 2 amount=1 reason=AC06 id=R | altered @2 | 2 part 100
          053 id=S opening=9; debit 2 id=A + 053 id=S opening=9; debit 2 id=A | |
          053 opening=9; debit 2 + 053 to=7 opening=9; debit 2 | |
          052 until=14:00:00; debit 2 id=NONREF / 052 until=16:00:00; debit 2 id=NONREF / 053; debit 2 / table; debit 2 | |
          """)
  void oneBookingIsNotTakenForTwo(String story, @Nullable String findings, @Nullable String writes)
      throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          054; debit 2 id=NONREF / 054; debit 2 id=NONREF | possible_repeat @2 |
          054; debit 2 id=NONREF / 054; debit 2 id=NONREF / 054; credit 2 reason=AC04 | altered @2 |
          054; debit 2 id=NONREF / 054; debit 2 id=NONREF / 053; debit 2 | |
          table; debit 2 / table day=3; credit 1 noref noaccount day=1; debit 2 | credit, possible_repeat @2 |
          table; debit 2 at=09:10 / table; debit 2 at=15:40 | possible_repeat @2 |
          """)
  void linesThatMayBeOneBookingOrTwoAreNamedUntilAStatementTells(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / 053 day=2 unread; debit 2 / 053 day=2 own=2 / 053 day=3; credit 2 reason=MS03 | altered @2, gap |
          053 to=7; debit 2 / 053 to=7 own=2 | |
          table own=1 opening=9; debit 2 / table day=2 own=2 opening=70; credit 5 noref noaccount / table day=3 own=1 opening=7; credit 1 noref noaccount | credit |
          table own=1 opening=9; debit 2; credit 1 noref; credit 3 noref; credit 5 noref own=2 balance=75 | credit, credit, credit |
          """)
  void eachAccountHasItsOwnDays(String story, @Nullable String findings, @Nullable String writes)
      throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053 noperiod; debit 2 / 053 noperiod unread; debit 2 / 053 day=2 noperiod; credit 2 reason=MS03 | altered @2, gap |
          053 number=1; debit 2 / 053 day=2 number=3 | gap |
          053 number=1; debit 2 / 053 number=3; credit 2 reason=MS03 | altered @2, gap |
          053 number=1 / 053 day=2 to=9 number=3 | gap, awaited @2 |
          053 number=365; debit 2 / 053 day=2 number=1; credit 2 reason=MS03 | altered @2 | 2 whole
          """)
  void aGapBreaksARunOfDays(String story, @Nullable String findings, @Nullable String writes)
      throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / 053 day=2; credit 2 reason=R24 | altered @2 |
          053; debit 2 / 053 day=2; credit 2 reason=R06 | altered @2 |
          053; debit 2 / 053 day=2; credit 2 reason=CUST | altered @2 |
          053; debit 2 / 053 day=2; credit 2 reason=NARR | altered @2 |
          053; debit 2 / 053 day=2; credit 2 reason=MS03 text=Recall | altered @2 |
          053; debit 2 / 053 day=2; credit 2 reason=MS03 text=Duplikat | altered @2 |
          053; debit 2 / 053 day=2; credit 2 reversal / 054 day=2; credit 2 reason=AC04 | altered @2 |
          053; debit 2 / 053 day=2; credit 2 reason=AC06; debit 2 noref / 054 day=2; credit 2 reason=AC06 | altered @2, unbacked |
          053; debit 5 sum batch=A / 053 day=2 to=6; credit 2 reason=BE04 day=3; debit 2 day=4 | altered @2, other_period @2, batch |
          053; debit 5 sum batch=A / 053 day=2 noperiod; credit 2 reason=BE04; debit 2 | altered @2, batch |
          053 to=6; credit 2 reason=BE04 day=3; debit 2 day=4 | altered @2 |
          053; debit 2 / table day=2; credit 2 / 054 day=2; credit 2 reason=R03 | altered @2 | 2 whole
          053 day=2 opening=7; credit 2 reason=MS03 / 053 opening=9; debit 2 | altered @2 | 2 whole
          """)
  void onlyAProvenReturnIsRecorded(String story, @Nullable String findings, @Nullable String writes)
      throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table; credit 1 noref noaccount; debit 2 undated | credit, unreadable @2 |
          053; debit 2 undated / 053 day=2; debit 2 | repeated @2 |
          """)
  void aRowWithNoDateIsNotBookedAndAnEntryWithNoneIsRemembered(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table; debit 2 / table; debit 2 status=failed; credit 5 noref day=7 / 053 day=8 | missing @2 |
          table; debit 2 status=failed; credit 5 noref day=7 / table; debit 2 | missing @2 |
          table; debit 2 / table; debit 2 status=failed; credit 5 noref day=7 / table day=8; debit 2 | |
          """)
  void aDebitThatTheBankTakesBackStaysMissing(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 sum batch=FILE; credit 2 sum batch=FILE | whole_file, returned, in_doubt @2 |
          053 day=2 opening=7; credit 2 sum batch=FILE / 053 opening=9; debit 2 | returned, in_doubt @2 |
          053; debit 2 batch=A; credit 2 sum batch=A | returned, in_doubt @2 |
          053; debit 2; credit 2 reason=AC04 noref | returned, in_doubt @2 |
          054 day=2; credit 2 reason=AC04 noref noaccount / 053; debit 2 | returned, in_doubt @2 |
          054; debit 2 account=777 / 053; debit 2 sum batch=FILE | whole_file, altered @2, in_doubt @2 |
          053; debit 2 sum batch=FILE; credit 2 noref noaccount | whole_file, credit, in_doubt @2 | 2 paid
          """)
  void onlyAProvenPaymentIsSettled(String story, @Nullable String findings, @Nullable String writes)
      throws IOException {
    ledger.put(2L, Optional.empty());
    files.put(FILE, List.of(2L));
    profile = new Profile(StandardCharsets.UTF_8, "UTC", 3, BigDecimal.ZERO, true, List.of());
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / 053 day=2; credit 2 reason=AC06; debit 2 noref | unbacked, altered @2 |
          053; debit 2 / 053 day=2; credit 2 reason=AC06; debit 2 noref account=XXXX0002 | unbacked, altered @2 |
          053; debit 2 routing=011000015 | altered @2 |
          053; debit 2 routing=021000021 / 053 day=2; credit 2 noref | returned |
          table; debit 2 account=021000021002 | |
          """)
  void anAmericanAccountIsOneAccountInEachSpelling(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    routing = "021000021/";
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          054; credit 2 reason=AC04 noaccount | unchecked @21, altered @2, awaited @21 |
          054; credit 2 amount=1 reason=AC04 noaccount | altered @2, awaited @21 |
          054; credit 2 reason=AC04 | altered @2, awaited @21 | 2 whole
          053; debit 2; debit 21 amount=2 ref=2 | cut_reference @21 |
          """)
  void aCutReferenceRecordsNothingForThePaymentThatItSeemsToName(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    routing = "021000021/";
    amounts.put(21L, 200L);
    execute(21);
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table; debit 2; debit 30 ref=3 / table day=2; debit 30 ref=3 | cut_reference @31 |
          table; debit 2; debit 30 ref=3 / table day=2; debit 30 ref=3 / table day=2; debit 30 ref=3 | cut_reference @31 |
          table; debit 2; debit 30 ref=3 / table day=2; debit 30 ref=3 / 054 day=2; debit 30 ref=3 | cut_reference @31 |
          table; debit 2; debit 30 ref=3 / table day=2; debit 30 ref=3 / table day=3; debit 30 ref=3 | cut_reference @31, repeated @31 |
          """)
  void equalCutLinesTakeEqualPaymentsInTurn(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    execute(30, 31);
    amounts.put(31L, 3000L);
    accounts.put(31L, "0030");
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2; credit 2 noref reason=AC04 account=777 | returned, in_doubt @2 |
          053; debit 2; credit 2 noref reversal account=777 | returned, in_doubt @2 |
          053; debit 2; credit 2 amount=1.80 noref reason=NARR account=777 | returned, in_doubt @2 |
          054 day=2; credit 2 noref reason=AC04 account=777 / 053; debit 2 | returned, in_doubt @2 |
          053; debit 2 batch=A; credit 9 noref batch=A account=777 | returned, in_doubt @2 |
          053; debit 2; credit 9 noref reason=AC04 account=777 | returned, in_doubt @2 |
          """)
  void aReturnFromTheBanksOwnAccountStopsARuling(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    ledger.put(2L, Optional.empty());
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2; credit 2 reason=AC04; debit 2 reversal noref account=777 | returned, altered @2 |
          053; debit 2; credit 2 amount=1 reason=AC04; debit 1 reversal noref account=777 | returned, altered @2 |
          053; debit 2; credit 2 reason=AC04; debit 2 noref account=777 text=Reversal | unbacked, altered @2 |
          053; debit 2; credit 2 reason=AC04; debit 9 reversal noref account=777 | returned, altered @2 |
          053; debit 2; credit 2 reason=AC04; debit 9 noref account=777 | unbacked, altered @2 | 2 whole
          053; debit 2; credit 2 reason=AC04; debit 1 reversal noref account=777 | returned, altered @2 | 2 whole
          """)
  void aReversalToTheBanksOwnAccountStopsAReturn(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053 until=23:00:00; debit 2 at=22:00 / 054; debit 2 at=23:20 | possible_repeat @2 |
          054; debit 2 at=23:20 / 053 until=23:00:00; debit 2 | possible_repeat @2 |
          052 until=12:00:00; debit 2 at=09:00 / 054; debit 2 at=15:00 | possible_repeat @2 |
          053 until=23:00:00; debit 2 at=22:00 / 054; debit 2 at=23:20 / 054; credit 2 reason=MS03 at=23:40 | altered @2 |
          053 until=23:00:00; debit 2 / 054; debit 2 at=23:20 / 053 day=2; debit 2 | repeated @2 |
          053 until=23:00:00; debit 2 / 054; debit 2 at=23:20 / 053 day=2 | |
          053 until=23:00:00; debit 2 id=A / 054; debit 2 id=A at=23:20 | |
          053 until=23:00:00; debit 2 / 054; debit 2 / 053 day=2; debit 2 | repeated @2 |
          053 until=23:00:00; debit 2 / 054; debit 2 / 054; credit 2 reason=MS03 | altered @2 |
          053 until=23:00:00; debit 2 / 054; debit 2 / 054 day=2; credit 2 reason=MS03 | altered @2 |
          053 until=23:00:00; debit 2 / 054; debit 2 at=22:00 | |
          """)
  void anAdviceIsNotTakenForALineOfOtherHours(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=AC04 at=09:00 / 054 day=2; credit 2 amount=1 reason=AC04 at=18:00 | altered @2 | 2 part 100
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=AC04 at=23:50 / 054 day=3; credit 2 amount=1 reason=AC04 at=00:10 | altered @2 | 2 part 100
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=AC04 at=09:00 / 054 day=2; credit 2 amount=1 reason=AC04 at=18:00 / 053 day=2; credit 2 amount=1 reason=AC04 / 053 day=3 | altered @2 | 2 part 100
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=AC04 at=09:00 / 054 day=2; credit 2 amount=1 reason=AC04 at=18:00 / 053 day=2; credit 2 amount=1 reason=AC04; credit 2 amount=1 reason=AC04 | altered @2, altered @2 | 2 part 100, 2 whole
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=AC04 / 054 day=3; credit 2 amount=1 reason=AC04 / 053 day=2; credit 2 amount=1 reason=AC04 / 053 day=3; credit 2 amount=1 reason=AC04 | altered @2 | 2 part 100, 2 whole
          """)
  void halfAReturnThatIsAdvisedAgainLaterCountsOnce(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / table valued day=2; debit 2 | possible_repeat @2 |
          053; debit 2 / table day=2; debit 2 | repeated @2 |
          table valued; debit 2 / table valued day=2; debit 2 | repeated @2 |
          table valued day=2; debit 2 / 053; debit 2 | possible_repeat @2 |
          053; debit 2 / table valued day=2; debit 2 / 053 day=2; debit 2 | repeated @2 |
          053; debit 2 / table valued day=20; debit 2 | repeated @2, gap |
          """)
  void aTableMayDateABookingByItsValue(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053 named=0532013000; debit 2 / table own named=532013000; debit 2 | |
          table own named=0532013000; debit 2 / table own named=532013000; debit 2 | |
          053 named=0532013000; debit 2 / table own named=532013001; debit 2 | repeated @2 |
          """)
  void anOwnAccountMayLoseItsLeadingZero(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          054; debit 2 id=A / 054; debit 2 id=B / 053; debit 2 id=B | |
          053; debit 2 / 054; debit 2 / 054; debit 2 | |
          054; debit 2 / 054; debit 2 / 053; debit 2 / 053 day=2; credit 2 reason=MS03 | altered @2 | 2 whole
          054; debit 2 / 054; debit 2 / 053; debit 2 / 054; credit 2 reason=MS03 | altered @2 |
          054; debit 2 / 054; debit 2 / 053; debit 2 / 053 day=2; debit 2 | repeated @2 |
          054; debit 2 / 054; debit 2 / 053 noperiod; debit 2 | repeated @2 |
          054; debit 2 / 054; debit 2 / 053 until=12:00:00; debit 2 | repeated @2 |
          054; debit 2 at=09:00 / 054; debit 2 at=23:20 / 053; debit 2 | repeated @2 |
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=MS03 id=A / 054 day=2; credit 2 amount=1 reason=MS03 id=B / 053 day=2; credit 2 amount=1 reason=MS03 id=B | altered @2 | 2 part 100
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=MS03 at=09:00 / 054 day=2; credit 2 amount=1 reason=MS03 at=18:00 / 053 day=2; credit 2 amount=1 reason=MS03 / 053 day=3 | altered @2 | 2 part 100
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=AC04 / 054 day=2; credit 2 amount=1 reason=AC04 | altered @2 | 2 part 100
          053; debit 2 / 054 day=2; credit 2 amount=1 reason=MS03 / 054 day=2; credit 2 amount=1 reason=MS03 / 053 day=2; credit 2 amount=1 reason=MS03; credit 2 amount=1 reason=MS03 | altered @2, altered @2 | 2 whole
          """)
  void aStatementSaysHowManyBookingsWereAdvised(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @Test
  void onlyAnAccountWithItsRoutingNumberSettles() throws IOException {
    routing = "021000021/";
    ledger.put(2L, Optional.empty());
    play("table; debit 2", "in_doubt @2", null);
    play("053; debit 2 routing=021000021", "in_doubt @2", "2 paid");
  }

  @Test
  void aLineThatAnEarlierReleaseKeptShowsARepeatAndProvesNothingUntilItIsReadAgain()
      throws IOException {
    execute(3);
    var store = new MemoryKeyValue();
    for (int slot = 2; slot <= 3; slot++) {
      long cents = 100L * slot;
      Wire line =
          out ->
              out.number(0)
                  .choice(Booking.Movement.PAY)
                  .choice(Booking.Flow.OUT)
                  .number(cents)
                  .number(0)
                  .text("EUR")
                  .text("")
                  .optional(Optional.<Wire>of(day -> day.i64(0)))
                  .text("")
                  .text("");
      Wire lines = out -> out.list(List.of(line));
      store.write(
          new Batch()
              .put(
                  ByteBuffer.allocate(10).put((byte) 'b').put((byte) 0).putLong(slot).array(),
                  lines.toBytes()));
    }
    memory = store;
    play(
        "053 day=2 opening=4; credit 2 reason=AC04; debit 3",
        "altered @2, possible_repeat @3",
        null);
    play("053 opening=9; debit 2; debit 3", "altered @2, repeated @3", "2 whole");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2; credit 5 noref account=777 reversal | in_doubt @2, returned |
          053; debit 2; credit 5 noref account=777 reason=AC04 | in_doubt @2, returned |
          053; debit 2; credit 5 noref account=777 | in_doubt @2, credit | 2 paid
          """)
  void nothingIsSettledBesideOneReversalOfSeveralPayments(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    ledger.put(2L, Optional.empty());
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2; credit 2 reason=AC04; debit 5 noref account=777 reversal | altered @2, returned |
          054; debit 2 id=B at=19:00 / 053; debit 2 id=A at=09:00; credit 2 reason=AC04 at=12:00 | altered @2 |
          054; debit 2 id=B / 053 until=18:00:00; debit 2 id=A; credit 2 reason=AC04 | altered @2 |
          054; debit 2 id=B at=19:00 / 053; debit 2 id=A at=09:00; credit 2 reason=AC04 at=12:00 / 053 day=2; debit 2 id=B | repeated @2 |
          054; debit 2 id=B at=19:00 / 053; debit 2 id=A at=09:00; credit 2 reason=AC04 at=12:00 / 053 day=2 | altered @2 | 2 whole
          054; debit 2 id=A / 053; debit 2 id=A; credit 2 reason=AC04 | altered @2 | 2 whole
          """)
  void noReturnIsRecordedThatALaterDebitMayHaveUndone(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2 / 052 day=2 until=09:59:59; credit 2 amount=1 reason=AC04 id=NONREF at=09:12 / 052 day=2 from=10:00:00 until=14:00:00; credit 2 amount=1 reason=AC04 id=NONREF at=09:12 | altered @2 | 2 part 100
          053; debit 2 / 052 day=2 until=09:59:59; credit 2 amount=1 reason=AC04 id=NONREF / 052 day=2 from=10:00:00 until=14:00:00; credit 2 amount=1 reason=AC04 id=NONREF | altered @2 | 2 part 100
          """)
  void halfAReturnInTwoReportsOfADayCountsOnce(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @Test
  void aStrayDebitThatAnEarlierReleaseOnlyNotedStillStopsAReturn() throws IOException {
    var store = new MemoryKeyValue();
    new StatementMemory(store, true)
        .commit(List.of(Span.whole(LocalDate.EPOCH, LocalDate.EPOCH).found(true, true)));
    memory = store;
    play("054; credit 2 reason=AC04", "altered @2", null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2; debit 2 / 053 day=2 | repeated @2 |
          053; debit 2; debit 2 / 053 day=2; credit 2 reason=FOCR / 053 day=3 | |
          053; debit 2; debit 2; debit 2 / 053 day=2; credit 2 reason=FOCR / 053 day=3 | repeated @2 |
          054; debit 2 id=NONREF / 054; debit 2 id=NONREF / 053 day=9 | possible_repeat @2 |
          053; debit 2 amount=3 / 053 day=2 | altered @2 |
          053; debit 2 account=777 / 053 day=2 | altered @2 |
          table; debit 2 account=777 / table; debit 2 / 053 day=2 | |
          053 day=2 opening=7; debit 2 amount=3 / 053 opening=9; debit 2 | altered @2 |
          053; debit 2 / 053 day=2; credit 2 reason=NARR / 053 day=3 | altered @2 |
          053; debit 2; debit 2 noref / 054; debit 2 noref / 053 day=2 | unbacked |
          053 day=2 opening=7; credit 2 noref / 053 opening=9; debit 2 | returned |
          054; debit 2 noref / 053; debit 2 | unbacked |
          053; debit 2 / table day=2; debit 2; debit 77 / 053 day=2 noperiod; debit 77 | unbacked @77, repeated @2 |
          053 / 053 day=2; debit 2 / 053 day=3 to=8; debit 2 day=5; credit 2 reason=FOCR day=6 / 054; debit 2 / 054 day=5; debit 2 / 053 day=9 | |
          053; debit 2; debit 77 / 053 day=2 | unbacked |
          table; debit 2; debit 2 noref / table; debit 2 / 053 day=2 | |
          053; debit 2; credit 2 noref reason=AC04 / 053 day=2 | returned |
          053 opening=9; debit 2 / 053 day=3 opening=8 / 053 day=4 | gap |
          053 opening=9; debit 2 / 053 day=3 opening=8 / 053 day=2 opening=7; credit 1 noref / 053 day=4 | |
          053 number=1; debit 2 / 053 day=3 number=3; credit 2 reason=MS03 / 053 day=2 number=2 opening=898 | altered @2 | 2 whole
          """)
  void aFindingStaysUntilAStatementEndsIt(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @Test
  void aPersonClosesAFindingUntilThereIsOneMoreBooking() throws IOException {
    play(
        "053; debit 2; debit 2; debit 9 noref / 053 day=3 opening=50 / 053 day=4",
        "repeated @2, unbacked, gap",
        null);
    closing = List.of("@2", "1970-01-02");
    play("053 day=5", "unbacked", null);
    closing = List.of("1970-01-01");
    play("053 day=6 / 053 day=7", null, null);
    play("053 day=8; debit 2 / 053 day=9", "repeated @2", null);
  }

  @Test
  void aReturnIsNamedUntilTheLedgerHasItAndAgainOnceItIsReversed() throws IOException {
    play("053; debit 2; credit 2 reason=NARR / 053 day=2", "altered @2", null);
    cameBack.put(2L, 200L);
    play("053 day=3", null, null);
    play("053 day=4; debit 2 reversal / 053 day=5", "unconfirmed_return @2", null);
    cameBack.clear();
    play("053 day=6", null, null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table; debit 2 text=T1 / table; debit 2 text=T2 | possible_repeat @2 |
          table; debit 2 text=T1 / table; debit 2 text=T2; credit 5 noref day=2 | possible_repeat @2, credit |
          table; debit 2 text=T1 / table; debit 2 text=T1; credit 5 noref | credit |
          table; debit 2 text=T1 / table; debit 2 text=T2 / 054; debit 2 | possible_repeat @2 |
          table; debit 2 text=T1 / table; debit 2 text=T2 / 053; debit 2 | |
          table; debit 2 text=T1 / table; debit 2 text=T2 / table; debit 2 text=T1; debit 2 text=T2 | repeated @2 |
          """)
  void twoExportsOfOneDayMayEachHaveADebit(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @Test
  void equalRowsAmongOtherPaymentsMayBeTwoUntilTheWholeDayIsRead() throws IOException {
    execute(3, 4);
    play("table; debit 2; debit 3 / table; debit 2; debit 4", "possible_repeat @2", null);
    play("table; debit 2; debit 3; debit 4", null, null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table opening=9; debit 2 / table day=2 opening=70; credit 5 noref / table day=3 opening=7; credit 5 noref | credit |
          table opening=9; debit 2 / table opening=70; credit 5 noref / table day=2 opening=7; credit 5 noref / table day=3 opening=75; credit 5 noref | credit |
          table opening=9; debit 2 / table day=2 opening=70; credit 5 noref / table day=3 opening=7; credit 5 noref / table day=4 opening=73; credit 5 noref | credit, gap |
          table opening=9; debit 2 / table day=2 opening=7; credit 5 noref / table day=4 opening=7; credit 5 noref | credit, gap |
          table opening=2; debit 2 / table day=3 opening=70; credit 5 noref / table day=5 opening=0; credit 5 noref | credit, gap, gap |
          """)
  void tablesOfTwoUnnamedAccountsHaveNoGap(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @Test
  void anUnnamedTableWithOtherBalancesFillsNoGap() throws IOException {
    execute(3);
    play(
        "053; debit 2 / 053 day=2 unread; debit 2 / table day=2 opening=70; debit 3 / 053 day=3; credit 2 reason=MS03",
        "altered @2, gap",
        null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2; debit 25 noref noaccount code=CHRG | fee |
          053; debit 2; debit 9000 noref noaccount code=CHRG | possible_fee |
          053; debit 2; debit 2 amount=0.30 noaccount code=CHRG | fee @2 |
          053; debit 2; debit 2 noaccount code=CHRG; credit 2 reason=MS03 | possible_fee @2, altered @2 |
          053; debit 2; credit 2 noref account=777 text=Returned | unchecked |
          053; debit 2; credit 2 noref account=777 text=Funding | credit |
          """)
  void aChargeOrACreditPassesOnlyIfItIsLikely(
      String story, @Nullable String findings, @Nullable String writes) throws IOException {
    play(story, findings, writes);
  }

  @Test
  void aLargeChargePassesBesideFarLargerPayments() throws IOException {
    amounts.put(2L, 5_000_000L);
    play("053; debit 2 amount=50000; debit 500 noref noaccount code=CHRG", "fee", null);
  }

  @Test
  void aRowThatNamesAnotherBankIsPassedOverOnlyIfItIsThatBanks() throws IOException {
    String table = "bank,reference,account,amount,currency\nbank-0,@2,002,-2.00,EUR\n";
    String stray = "bank-1,rent,777,-9000.00,EUR\n";
    assertThat(reconcile(table + stray)).containsExactly("unchecked");
    assertThat(reconcile(table + "bank-1,@2,002,-2.00,EUR")).containsExactly("unchecked @2");
    assertThat(reconcile(table + stray + "bank-1,@77,0077,-77.00,EUR")).isEmpty();
  }

  @Test
  void aFailedRowWithNoDateQuestionsAnEarlierDebit() throws IOException {
    play("053; debit 2", null, null);
    assertThat(reconcile("reference,account,amount,currency,status\n@2,002,-2.00,EUR,DECLINED"))
        .containsExactly("unchecked @2");
  }

  @Test
  void aCamtIsReadAsItWasSavedOrRefusedWithTheCause() throws IOException {
    String camt = print("053; debit 2 text=Müller").replace("@", PREFIX);
    assertThat(reconcile("\r\n<?xml version='1.0'?>" + camt)).isEmpty();
    assertThatThrownBy(() -> reconcile(camt + camt)).hasMessageContaining("its first document");

    Path file = directory.resolve("saved");
    for (Charset wide : List.of(StandardCharsets.UTF_16BE, StandardCharsets.UTF_16LE)) {
      Files.writeString(file, "\uFEFF<?xml version='1.0' encoding='UTF-16'?>" + camt, wide);
      assertThat(findings(file, profile)).isEmpty();
    }
    Files.writeString(file, camt, StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> findings(file, profile)).hasMessageContaining("not UTF-8");
  }

  @Test
  void aProfileKeepsTheOrderThatItsDatesShowed() throws IOException {
    String table = "date,reference,account,amount,currency\n13/01/1970,@2,002,-2.00,EUR\n";
    try (var statement = BankStatement.open(save(table), profile, answers)) {
      profile = profile.with(statement.proposal().orElseThrow().layout());
    }
    assertThat(reconcile(table.replace("13/01", "02/01"))).isEmpty();
  }

  @BeforeEach
  void payOne() {
    execute(2);
  }

  private void play(String story, @Nullable String findings, @Nullable String writes)
      throws IOException {
    assertThat(read(story.split(" / ", -1))).containsExactlyInAnyOrderElementsOf(listOf(findings));
    assertThat(written).containsExactlyElementsOf(listOf(writes));
  }

  private static List<String> listOf(@Nullable String items) {
    return items == null ? List.of() : List.of(items.split(", ", -1));
  }
}
