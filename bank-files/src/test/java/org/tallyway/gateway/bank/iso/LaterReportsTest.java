package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.gateway.bank.BankAnswer.DISPUTED;
import static org.tallyway.gateway.bank.BankAnswer.EXECUTED;
import static org.tallyway.gateway.bank.BankAnswer.REJECTED;
import static org.tallyway.gateway.bank.BankAnswer.UNFUNDED;
import static org.tallyway.gateway.bank.iso.BankSite.ask;
import static org.tallyway.gateway.bank.iso.BankSite.attempt;
import static org.tallyway.gateway.bank.iso.BankSite.rule;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.RulingOn;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.testkit.Iso20022;

/** What only several of a bank's reports show together. */
@SuppressWarnings("NullAway.Init")
class LaterReportsTest {
  @TempDir Path home;
  private BankSite site;
  private FileExchange gateway;

  @BeforeEach
  void open() throws IOException {
    site = new BankSite(home, new PaperRegister());
    gateway = site.gateway(0);
  }

  @ParameterizedTest
  @CsvSource({"'', 1 RJCT AC01, '', 1 ACSP", "RJCT, 1 RJCT AC01, ACSP, ''"})
  void aRejectionThatTheBankTakesBackIsNoLongerGiven(
      String whole, String named, String laterWhole, String laterNamed) throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, whole, named);
    assertThat(ask(gateway, 1)).containsExactly(REJECTED);

    site.report(gateway, file, laterWhole, laterNamed);
    site.report(gateway, file, whole, named);
    gateway.tellOfLateExecutions();

    assertThat(ask(gateway, 1)).containsExactly(DISPUTED);
    assertThat(site.register.acceptedLate).contains(attempt(1));
    site.register.rollBack();
    gateway.tellOfLateExecutions();
    assertThat(site.register.acceptedLate).as("told again").contains(attempt(1));
    assertThat(site.register.executedLate).isEmpty();
  }

  @Test
  void aRejectionStandsAgainstAnAcceptanceThatTheBankMadeEarlier() throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, "", "1 RJCT AC01");

    site.deliver(
        "late.xml",
        Iso20022.report(file, "", "TW3FA91C-0-1 ACSP").replace("T09:00:00Z", "T09:30:00+01:00"));

    assertThat(ask(gateway, 1)).containsExactly(REJECTED);
    gateway.tellOfLateExecutions();
    assertThat(site.register.acceptedLate).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLedgerIsNotToldOfAnAcceptanceThatANewRejectionOrARulingHasOvertaken(boolean ruled)
      throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, "", "1 RJCT AC01");
    site.report(gateway, file, "", "1 ACSP");

    if (ruled) {
      assertThat(rule(gateway, attempt(1), Ending.REJECTED, false)).isEmpty();
    } else {
      site.report(gateway, file, "", "1 RJCT AC04");
      assertThat(ask(gateway, 1)).containsExactly(REJECTED);
    }

    gateway.tellOfLateExecutions();
    assertThat(site.register.acceptedLate).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "RJCT FF01, '', ACSP, '', 1",
    "RJCT FF01, '', '', 1 ACSP, 1",
    "'', 1 RJCT AC01, '', 1 ACWC, 1",
    "PART, 1 RJCT AC01, ACSP, '', 0",
    "'', 1 ACSP, '', 1 RJCT AC01, 0",
    "ACSC, '', '', 1 CANC, 1",
    "'', 1 ACSC, '', 1 CANC, 1",
    "ACSC, '', PART, 1 RJCT AM05, 1",
    "ACSC, '', PART, '', 1",
    "ACSC, '', CANC, '', 1",
    "ACSC, '', RJCT AM05, '', 0",
    "ACSC, '', ACSP, '', 0"
  })
  void aPersonHearsOfAnyWordAgainstAnOutcome(
      String whole, String named, String laterWhole, String laterNamed, int notes)
      throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, whole, named);
    assertThat(gateway.openDisputes()).isZero();

    site.report(gateway, file, laterWhole, laterNamed);

    assertThat(gateway.openDisputes()).isEqualTo(notes);
    assertThat(gateway.returnsBut(List.of())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"REJECTED, ACSP, 1", "RELEASED, ACSP, 1", "EXECUTED, ACSP, 0", "EXECUTED, CANC, 1"})
  void aPersonHearsOfAnyWordAgainstARuling(Ending ruled, String later, int notes)
      throws IOException {
    String file = site.send(gateway, 1);
    if (ruled == Ending.RELEASED) {
      site.report(gateway, file, "RJCT AM04");
    }
    assertThat(rule(gateway, attempt(1), ruled, false)).isEmpty();

    site.report(gateway, file, "", "1 " + later);

    assertThat(gateway.openDisputes()).isEqualTo(notes);
    gateway.tellOfLateExecutions();
    assertThat(site.register.acceptedLate).hasSize(ruled == Ending.EXECUTED ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({
    "REJECTED, ACWC, false",
    "EXECUTED, RJCT AC04, false",
    "REJECTED, ACWC, true",
    "EXECUTED, RJCT AC04, true"
  })
  void andAgainstOneOnWhatTheBankHadAcceptedAfterAll(
      Ending ruled, String later, boolean ruledBefore) throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, "", "1 RJCT " + (ruledBefore ? "MS03" : "AC01"));
    if (ruledBefore) {
      assertThat(rule(gateway, attempt(1), Ending.REJECTED, false)).isEmpty();
    }
    site.report(gateway, file, "", "1 ACSP");
    gateway.tellOfLateExecutions();
    site.register.acceptedLate.clear();
    Files.delete(site.list("attention").getFirst());
    assertThat(ruleOnReopened(ruled)).isEmpty();

    site.report(gateway, file, "", "1 " + later);
    gateway.tellOfLateExecutions();

    assertThat(gateway.openDisputes()).isOne();
    assertThat(site.register.acceptedLate).hasSize(ruled == Ending.REJECTED ? 1 : 0);
  }

  @Test
  void noRulingTakesAwayASettlementThatTheLedgerHasYetToHearOf() throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, "", "1 RJCT AC01");
    site.report(gateway, file, "", "1 ACSP");
    gateway.tellOfLateExecutions();
    site.report(gateway, file, "", "1 ACSC");

    assertThat(ruleOnReopened(Ending.REJECTED)).get().asString().contains("another outcome");

    gateway.tellOfLateExecutions();
    assertThat(site.register.executedLate).containsExactly(attempt(1));
  }

  @Test
  void aRejectedSuccessorDoesNotStandAgainstARulingOnWhatWasAcceptedAfterAll() throws IOException {
    String first = site.send(gateway, 1);
    site.report(gateway, first, "RJCT AM04");
    assertThat(rule(gateway, attempt(1), Ending.RELEASED, false)).isEmpty();
    Files.delete(site.list("unfunded").getFirst());
    var next = BankSite.transfer(new Attempt(attempt(1).reference(), 2001));
    gateway.handOver(List.of(next), site.now, () -> true);
    String second = site.fetch().getFirst();
    site.report(gateway, second, "", "1 ACSP");
    site.report(gateway, second, "", "1 RJCT AC04");
    site.report(gateway, first, "", "1 ACSP");

    assertThat(ruleOnReopened(Ending.EXECUTED)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"RJCT AM04, '', ACSP, ''", "'', 1 RJCT AM04, '', 1 ACWC", "RJCT AC06, '', ACCP, ''"})
  void whatIsAcceptedAfterAFaultOfThePayerIsNotFreed(
      String whole, String named, String laterWhole, String laterNamed) throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, whole, named);
    assertThat(ask(gateway, 1)).containsExactly(UNFUNDED);

    site.report(gateway, file, laterWhole, laterNamed);

    assertThat(ask(gateway, 1)).containsExactly(DISPUTED);
    assertThat(site.list("unfunded").getFirst()).isEmptyFile();
    assertThat(rule(gateway, attempt(1), Ending.RELEASED, false)).isPresent();
    site.report(gateway, file, "", "1 ACSC");
    assertThat(ask(gateway, 1)).containsExactly(EXECUTED);
  }

  @Test
  void anAcceptanceFromBeforeAShortageHoldsNothingBack() throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, "RJCT AM04");
    assertThat(rule(gateway, attempt(1), Ending.RELEASED, false)).isEmpty();

    site.deliver("late.xml", Iso20022.report(file, "ACSP").replace("T09:00:00Z", "T08:00:00Z"));

    assertThat(ask(gateway, 2)).containsExactly(UNFUNDED);
    gateway.tellOfLateExecutions();
    assertThat(site.register.acceptedLate).isEmpty();
  }

  private Optional<String> ruleOnReopened(Ending ruled) {
    var onTheSlot = new RulingOn(new Attempt(attempt(1).reference(), 0), ruled, false, true);
    return gateway.admit(List.of(onTheSlot)).getFirst();
  }

  @ParameterizedTest
  @CsvSource({
    "RJCT AC01, ACSC, RJCT AC04, 1",
    "ACSC, RJCT AC04, ACCC, 1",
    "ACSC, RJCT AC04, ACSC, 0",
    "ACSC, RJCT AC04, RJCT AC01, 0"
  })
  void aThirdReportIsNotedIfItIsANewOneThatReversesTheSecond(
      String first, String second, String third, int notes) throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, "", "1 " + first);
    site.report(gateway, file, "", "1 " + second);
    Files.delete(site.list("attention").getFirst());

    site.report(gateway, file, "", "1 " + third);

    assertThat(gateway.openDisputes()).isEqualTo(notes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatWasAcceptedInPartIsNotSettledUntilTheRestIsNamed(boolean oneReport)
      throws IOException {
    String file = site.send(gateway, 1, 2);
    if (oneReport) {
      site.deliver(
          "a.xml",
          Iso20022.report(file, "PART")
              .replace("</OrgnlPmtInfId>", "</OrgnlPmtInfId><PmtInfSts>ACSC</PmtInfSts>"));
    } else {
      site.report(gateway, file, "PART");
      site.report(gateway, file, "ACSC");
    }
    assertThat(ask(gateway, 1, 2)).containsOnly(DISPUTED);

    site.report(gateway, file, "", "1 RJCT MS03");

    assertThat(ask(gateway, 1, 2)).containsExactly(DISPUTED, EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theThirdBlockedAccountInARowIsThePayers(boolean oneFile) throws IOException {
    String all = oneFile ? site.send(gateway, 1, 2, 3) : "";
    for (int slot = 1; slot <= 3; slot++) {
      site.report(
          gateway,
          oneFile ? all : site.send(gateway, slot),
          oneFile ? "" : "RJCT",
          slot + " RJCT AC06");
    }

    assertThat(ask(site.gateway(0), 1, 2, 3)).containsExactly(DISPUTED, DISPUTED, UNFUNDED);
    assertThat(gateway.awaitsFunds()).isTrue();
  }

  @Test
  void blockedAccountsAreThePayeesWhileOthersAreSettled() throws IOException {
    String file = site.send(gateway, 1, 2, 3, 4, 5, 6);
    for (int slot = 1; slot <= 6; slot++) {
      site.report(gateway, file, "", slot + (slot % 2 == 0 ? " ACSC" : " RJCT AC06"));
    }

    assertThat(ask(gateway, 1, 3, 5)).containsOnly(REJECTED);
    assertThat(gateway.awaitsFunds()).isFalse();
  }

  @Test
  void aCopyThatMeetsABlockedPayerNeitherReturnsASettledFileNorPausesTheBank() throws IOException {
    String file = site.send(gateway, IntStream.rangeClosed(1, 8).toArray());
    site.report(gateway, file, "ACSC");

    IntStream.rangeClosed(1, 8)
        .forEach(slot -> site.report(gateway, file, "", slot + " RJCT AC06"));

    assertThat(gateway.returnsBut(List.of())).isEmpty();
    assertThat(gateway.openDisputes()).isOne();
    assertThat(gateway.awaitsFunds()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "RJCT AC01, ACSC, RJCT AC04, TW3FA91C-0-1",
    "ACSC, RJCT AC04, ACCC, TW3FA91C-0-1.undo",
    "RJCT AC01, ACSC, RJCT AC01, ''",
    "ACSC, RJCT AC04, ACSC, TW3FA91C-0-1"
  })
  void theLedgerHearsOfAThirdWordUnlessItMayBeTheFirstAgain(
      String first, String second, String third, String told) throws IOException {
    String file = site.send(gateway, 1, 2);
    site.report(gateway, file, "", "1 " + first);
    site.report(gateway, file, "", "1 " + second);

    site.report(gateway, file, "", "1 " + third, "2 ACSP");
    gateway.tellOfLateExecutions();

    assertThat(String.join(" ", BankSite.returnsAt(gateway).keySet())).isEqualTo(told);
  }

  @ParameterizedTest
  @CsvSource({
    "10 RJCT AC04; 09 ACSC, ''",
    "08 ACSC; 10 RJCT AC04; 09 ACCC, TW3FA91C-0-1",
    "10 RJCT AC04; 08 ACSC; 11 file ACSC, ''",
    "10 ACSC; 09 RJCT AC04, ''"
  })
  void aReportThatComesLateOverrulesNoNewerOne(String hoursAndWords, String returned)
      throws IOException {
    reportInTurn(hoursAndWords);

    assertThat(String.join(" ", BankSite.returnsAt(gateway).keySet())).isEqualTo(returned);
    assertThat(site.register.executedLate).isEmpty();
    assertThat(gateway.openDisputes()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "10 ACSC; 08 RJCT AC04; 11 RJCT AC04, TW3FA91C-0-1",
    "08 ACSC; 10 RJCT AC04; 11 ACSC, TW3FA91C-0-1.undo",
    "08 ACSC; 11 file ACSC; 10 RJCT AC04, TW3FA91C-0-1",
    "08 ACSC; 10 RJCT AC04; 11 file ACSC, TW3FA91C-0-1"
  })
  void theBanksLastWordOnATransferCountsThoughItRepeatsAnOlderOne(
      String hoursAndWords, String returned) throws IOException {
    reportInTurn(hoursAndWords);

    assertThat(String.join(" ", BankSite.returnsAt(gateway).keySet())).isEqualTo(returned);
  }

  @Test
  void anOutdatedSettlementDoesNotMuteTheNewest() throws IOException {
    reportInTurn("10 RJCT AC04; 08 ACSC; 11 ACSC");

    assertThat(site.register.executedLate).containsExactly(attempt(1));
  }

  private void reportInTurn(String hoursAndWords) throws IOException {
    String file = site.send(gateway, 1, 2);
    for (String each : hoursAndWords.split("; ", -1)) {
      String hour = each.substring(0, 2);
      String report =
          each.contains("file")
              ? Iso20022.report(file, each.substring("00 file ".length()))
              : Iso20022.report(file, "", attempt(1).reference() + each.substring(2));
      site.deliver(hour + ".xml", report.replace("T09:", "T" + hour + ":"));
      gateway.collectReports();
      gateway.tellOfLateExecutions();
    }
  }
}
