package org.tallyway.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;

class BankLinesTest {
  private static final Banks BANKS = new Banks(List.of(), Set.of());
  private static final Genesis GENESIS = genesis();
  private static final String FIRST = new Reference(0, 1048593).format(GENESIS);
  private static final String SECOND = new Reference(1, 7).format(GENESIS);

  private static Genesis genesis() {
    try {
      Path vectors = Path.of(System.getProperty("tallyway.root"), "docs", "vectors.json");
      return SavedJson.decode(
          new ObjectMapper().readTree(vectors.toFile()), "genesis", Genesis::decode);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  private static Decision paying(long amountMinor, String currency) {
    return Decision.of(
        "id", "w", Kind.PAY, amountMinor, currency, "bank-0", "A1", null, null, null);
  }

  private static ReferenceSearch search(
      String text, String entered, Decision decision, PaymentOutcome outcome) {
    Optional<Booking> booking = Optional.empty();
    if (!entered.isEmpty()) {
      List<String> words = Pattern.compile(" ").splitAsStream(entered).toList();
      booking = Optional.of(new Booking());
      booking.get().amount = words.get(0);
      booking.get().currency = words.get(1);
      booking.get().direction = words.get(2);
    }
    var search = new ReferenceSearch(text.replace("@", FIRST), booking, GENESIS, BANKS);
    search.list(
        new Reference(0, 1048593),
        new ReferenceSearch.Listed(Optional.of(decision), outcome, outcome.code(), true));
    search.compareLines(true);
    return search;
  }

  private static boolean passes(String text, String entered) {
    return search(text, entered, paying(12_550, "EUR"), PaymentOutcome.PAID).agrees();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@ 125.50 EUR",
        "ENVIADO A ACME @ 125.50 EUR",
        "@ Dollars +125.50",
        "@ (125.50)",
        "@ 125",
        "Storno @"
      })
  void aLinesOwnTextEarnsNoTickAndTheDecisionIsShown(String line) {
    ReferenceSearch search = search(line, "", paying(12_550, "EUR"), PaymentOutcome.PAID);

    assertThat(search.agrees()).isFalse();
    assertThat(search.sentences())
        .singleElement()
        .asString()
        .contains("NOT CHECKED", "pay of 125.50 EUR", "paid");
  }

  @Test
  void whatNoBankHasConfirmedEarnsNoTick() {
    var search = new ReferenceSearch(FIRST, Optional.empty(), GENESIS, BANKS);
    String became = Banks.outcome(PaymentOutcome.PAID, Optional.of(Banks.OUTSIDE));
    search.list(
        new Reference(0, 1048593),
        new ReferenceSearch.Listed(
            Optional.of(paying(1, "EUR")), PaymentOutcome.PAID, became, false));
    search.compareLines(true);

    assertThat(search.agrees()).isFalse();
    assertThat(search.sentences())
        .singleElement()
        .asString()
        .contains("no bank has confirmed it", "on the platform's word")
        .doesNotContain("executed by the bank");
  }

  @Test
  void aCurrencyThatIsNoCodeIsRefusedAndNotCalledAnother() {
    assertThatThrownBy(() -> passes("@", "500 YEN in")).hasMessageContaining("no currency's code");
  }

  @ParameterizedTest
  @CsvSource({
    "125.50 EUR in, true",
    "125.5 eur in, true",
    "125.51 EUR in, false",
    "12550 EUR in, false",
    "125.50 USD in, false",
    "125.50 EUR out, false"
  })
  void onlyTheDecisionsAmountCurrencyAndDirectionEarnATick(String entered, boolean ticked) {
    assertThat(passes("05.01.2027 ACME @ 125,50", entered)).isEqualTo(ticked);
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLD", "CLAWBACK"})
  void whatTakesMoneyGoesOut(Kind kind) {
    var taking = Decision.of("id", "w", kind, 7000, "JPY", "bank-0", "A1", null, null, null);

    assertThat(search("@", "7000 JPY out", taking, PaymentOutcome.PAID).agrees()).isTrue();
    assertThat(search("@", "7000 JPY in", taking, PaymentOutcome.PAID).agrees()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void onlyAPaidDecisionPasses(PaymentOutcome outcome) {
    for (String entered : List.of("", "125.50 EUR in")) {
      assertThat(search("@", entered, paying(12_550, "EUR"), outcome).agrees())
          .isEqualTo(outcome == PaymentOutcome.PAID);
    }
  }

  @Test
  void aReferenceIsFoundWhereverItIsBroken() {
    for (String gap : List.of(" ", "\n", "\r\n  ", "\u00a0")) {
      for (int at = 1; at < FIRST.length(); at++) {
        String text = (FIRST.substring(0, at) + gap + FIRST.substring(at)).replace('-', '\u2011');
        assertThat(passes(text, "")).as(text).isTrue();
        assertThat(passes(text + " 125,50 EUR", "125.50 EUR in")).as(text).isTrue();
      }
    }
  }

  @Test
  void aRepeatedOrUnknownReferenceFails() {
    assertThat(passes("@\n@", "")).isFalse();
    assertThat(passes("@\n" + SECOND, "")).isFalse();
  }

  @Test
  void digitsThatMayBelongToAnotherListedReferenceAreNotGuessedAt() {
    var search = new ReferenceSearch(FIRST + " 7", Optional.empty(), GENESIS, BANKS);
    var paid =
        new ReferenceSearch.Listed(
            Optional.of(paying(1, "EUR")), PaymentOutcome.PAID, "paid", true);
    search.list(new Reference(0, 1048593), paid);
    search.list(new Reference(0, 10485937), paid);
    search.compareLines(true);

    assertThat(search.agrees()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"@ @|125.50 EUR in", "@|125,50 EUR in", "@|-125.50 EUR out", "@|125.50 EUR credit"})
  void aBookingThatCouldMeanTwoThingsIsRefused(String text, String entered) {
    assertThatThrownBy(() -> passes(text, entered)).isInstanceOf(Failure.class);
  }
}
