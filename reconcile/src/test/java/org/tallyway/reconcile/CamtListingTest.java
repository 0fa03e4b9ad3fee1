package org.tallyway.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** From when on a camt shows that a debit in it is its payment's first. */
class CamtListingTest {
  private static final String DAY = period("02", "Z");

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"-06:00, 06", "+01:00, 00", "Z, 12", "'', 12"})
  void aDayBeginsNoEarlierThanInTheBanksZone(String zone, String hour) throws IOException {
    String header = "<CreDtTm>2026-03-03T01:00:00" + zone + "</CreDtTm>";
    String closed =
        "<Bal><Tp><CdOrPrtry><Cd>CLBD</Cd></CdOrPrtry></Tp><Dt><Dt>2026-03-02</Dt></Dt></Bal>";
    Instant begins = Instant.parse("2026-03-02T" + hour + ":00:00Z");

    assertThat(statement(header, closed)).contains(begins);
    assertThat(statement(header, period("02", ""))).contains(begins);
    assertThat(statement(header, DAY)).contains(Instant.parse("2026-03-02T00:00:00Z"));
  }

  @ParameterizedTest
  @CsvSource({"1, true, true", "1, false, false", "2, true, false"})
  void onePageOfSeveralListsNoTimeWhole(int page, boolean last, boolean whole) throws IOException {
    String paging =
        "<%1$sPgntn><PgNb>" + page + "</PgNb><LastPgInd>" + last + "</LastPgInd></%1$sPgntn>";

    assertThat(statement(paging.formatted("Msg"), DAY).isPresent()).isEqualTo(whole);
    assertThat(statement("", paging.formatted("Stmt") + DAY).isPresent()).isEqualTo(whole);
  }

  @Test
  void norDoesOneWithAnIntermediateBalance() throws IOException {
    String balance =
        "<Bal><Tp><CdOrPrtry><Cd>OPBD</Cd></CdOrPrtry><SubTp><Cd>INTM</Cd></SubTp></Tp></Bal>";
    assertThat(statement("", DAY + balance)).isEmpty();

    var bookings = new ArrayList<Booking>();
    Camt.read(directory.resolve("camt"), bookings::add, _ -> {});
    assertThat(bookings).singleElement().matches(its -> its.fault().contains("other pages"));
  }

  @Test
  void norDoesANotification() throws IOException {
    assertThat(listedFrom("DbtCdtNtfctn", "<Ntfctn>" + DAY + "</Ntfctn>")).isEmpty();
    assertThat(listedFrom("AcctRpt", "<Rpt>" + DAY + "</Rpt>")).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"03, 02", "04, 04"})
  void nothingBeforeAMissingDayCounts(String next, String from) throws IOException {
    assertThat(statement("", DAY + "</Stmt><Stmt>" + period(next, "Z")))
        .contains(Instant.parse("2026-03-" + from + "T00:00:00Z"));
  }

  private static String period(String day, String zone) {
    return "<FrToDt><FrDtTm>2026-03-%1$sT00:00:00%2$s</FrDtTm><ToDtTm>2026-03-%1$sT23:59:59%2$s</ToDtTm></FrToDt>"
        .formatted(day, zone);
  }

  private Optional<Instant> statement(String header, String content) throws IOException {
    return listedFrom("Stmt", "<GrpHdr>" + header + "</GrpHdr><Stmt>" + content + "</Stmt>");
  }

  private Optional<Instant> listedFrom(String message, String content) throws IOException {
    String text =
        "<Document><BkToCstmr%1$s>%2$s</BkToCstmr%1$s></Document>".formatted(message, content);
    return Camt.read(Files.writeString(directory.resolve("camt"), text), _ -> {}, _ -> {})
        .listed()
        .map(Period::from);
  }
}
