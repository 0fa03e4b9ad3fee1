package org.tallyway.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What stops a write. Each row has files with a slash between, and all that they write. */
class DoubtfulLinesTest extends InShorthand {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table; debit 2; debit 2 status=failed day=2 | ''
          table; debit 2; debit 2 status=failed day=2 noaccount | ''
          table; debit 2; debit 2 status=failed undated | ''
          table; debit 2; credit 2 status=pending day=2 | ''
          table; debit 2; credit 2 status=pending noref | ''
          table day=2; debit 2 status=failed / table; debit 2 | ''
          table day=2; credit 2 status=pending; credit 9 noref / table; debit 2 | ''
          053; debit 2; credit 2 reason=AC04 status=PDNG | ''
          054; credit 2 reason=AC04 status=PDNG / 053; debit 2 | ''
          table; debit 2; debit 2 status=failed day=3 noref | ''
          table; debit 2; debit 2 status=failed day=3 noref noaccount | ''
          table; debit 2; debit 2 status=failed day=3 ref=77 | ''
          053; debit 2; credit 2 reason=AC04 status=PDNG ref=77 | ''
          table; debit 2; debit 3 status=failed noref | 2 paid
          table; debit 2; debit 3 status=failed; credit 9 noref status=pending | 2 paid
          table; debit 2 status=pending; debit 2 | 2 paid
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG / 054 day=2; credit 9 noref noaccount | ''
          054; debit 2 status=PDNG / 053; debit 2 | 2 paid
          """)
  void aFailureOrAPendingReturnStopsARuling(String story, String writes) throws IOException {
    ledger.put(2L, Optional.empty());
    ledger.put(3L, Optional.empty());
    play(story, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG | ''
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG / 053 day=2 | 2 whole
          054; debit 2 status=PDNG / 053; debit 2; credit 2 reason=AC04 | ''
          054; debit 2 status=PDNG / 053; debit 2; credit 2 reason=AC04 / 053 day=2 | 2 whole
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG / 054 day=2; credit 9 noref noaccount | ''
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG / 053 day=2 own=2 | ''
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG day=4 / 053 day=2 | ''
          053; debit 2 / 052 day=2 until=18:00:00; credit 2 reason=AC04 id=R; debit 2 status=PDNG / 053 day=2; credit 2 reason=AC04 id=R | ''
          053; debit 2 / 054 day=3; debit 2 status=PDNG / 053 day=2; credit 2 reason=AC04 | ''
          053; debit 2 / 054; debit 2 status=PDNG undated / 053 day=2; credit 2 reason=AC04 | ''
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG noref | ''
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG noref noaccount | ''
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG ref=77 | ''
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG undated value=6 / 053 day=2 | ''
          053; debit 2 / 053 day=2; credit 2 reason=AC04; debit 2 status=PDNG / 053 day=3 | ''
          053; debit 2 / 053 day=2; credit 2 reason=AC04; debit 2 status=PDNG / 053 day=3 to=5 | 2 whole
          053; debit 2; debit 2 status=PDNG / 053 own=2; credit 2 reason=AC04 / 053 day=2 own=2 | ''
          053; debit 2; debit 2 status=PDNG / 053 own=2 to=2; credit 2 reason=AC04 / 053 day=2 | 2 whole
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG noref / 054 day=2 | ''
          053; debit 2; credit 2 reason=AC04; debit 2 status=PDNG noref / 053 day=2 | 2 whole
          053; debit 2; credit 2 reason=AC04; debit 3 status=PDNG noref | 2 whole
          053; debit 2; credit 2 reason=AC04; debit 3 status=PDNG noref noaccount | 2 whole
          """)
  void aPendingDebitBesideAReturnStopsIt(String story, String writes) throws IOException {
    execute(2);
    play(story, writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          053 unread; debit 2 / 053 day=2; credit 2 reason=AC01; debit 2 | ''
          053 day=0 / 053 unread; debit 2 / 053 day=2; credit 2 reason=AC01; debit 2 | ''
          054; credit 2 reason=AC01; debit 2 | ''
          053 / 053 day=2; credit 2 reason=AC01; debit 2 | 2 whole
          053 day=2; debit 2 at=09:00; credit 2 reason=AC01 at=15:00 | 2 whole
          """)
  void aDebitOnTheReturnsDayMayBeASecondTry(String story, String writes) throws IOException {
    execute(2);
    play(story, writes);
  }

  @Test
  void aGapAfterAReturnStopsItUntilItIsFilled() throws IOException {
    execute(2);
    read("053; debit 2 / 053 day=2; credit 2 reason=AC04".split(" / ", -1));
    written.clear();
    String skipped = print("053 day=3; credit 9 noref noaccount");

    play("053 day=4", "");
    reconcile(skipped);
    assertThat(written).containsExactly("2 whole");
  }

  @ParameterizedTest
  @CsvSource({"AC02,''", "RR01,''", "BE07,''", "AG02,''", "AC04,2 whole", "RR03,2 whole"})
  void onlyAReasonThatLiesWithThePayeeRecordsAReturn(String reason, String writes)
      throws IOException {
    execute(2);
    play("054; credit 2 reason=" + reason, writes);
  }

  private void play(String story, String writes) throws IOException {
    read(story.split(" / ", -1));
    assertThat(String.join(", ", written)).as(story).isEqualTo(writes);
  }
}
