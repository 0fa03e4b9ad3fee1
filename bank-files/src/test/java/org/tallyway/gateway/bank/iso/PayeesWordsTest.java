package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.testkit.Iso20022;

/** A bank's words quote the payee's name, and no field of its report says which they are. */
class PayeesWordsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "Double Eagle Ltd, Wrong address for Double Eagle Ltd",
    "Double Eagle Ltd, 'Wrong address: DOUBLE-EAGLE'",
    "Double Eagle Ltd, Wrong address for Double</AddtlInf><AddtlInf>Eagle Ltd",
    "Anna Doppelmayr, Adresse von Doppelmayr falsch",
    "Jörg Doppel, 'Adresse falsch: Doppel, Jorg'",
    "Déjà Vu SARL, Adresse incorrecte pour DEJA VU SARL",
    "Twice as Nice, No address for Twice as Nice",
    "Anna Doppelhofer, Konto Doppelhofer erloschen",
    "Marie Duplessis, Compte Duplessis inconnu",
    "Tom Reeds, Tom Reeds has no address"
  })
  void aNameThatIsAWordForADuplicateDecidesNothing(String name, String words) throws IOException {
    assertThat(outcomeOf(name, words)).isEqualTo(BankAnswer.REJECTED);
  }

  @ParameterizedTest
  @CsvSource({
    "Double Eagle Ltd, Double payment",
    "Double Eagle Ltd, 'Double Eagle Ltd: double payment'",
    "Double Eagle Ltd, Duplicate for Double Eagle Ltd",
    "Already Paid Ltd, Already paid",
    "Duplicate, Duplicate",
    "Doppeleinreichung, Doppeleinreichung"
  })
  void noNameHidesTheBanksOwnWordForOne(String name, String words) throws IOException {
    assertThat(outcomeOf(name, words)).isEqualTo(BankAnswer.DISPUTED);
  }

  /** Another gateway than the sender reads the report. */
  private BankAnswer outcomeOf(String name, String words) throws IOException {
    var site = new BankSite(directory, new PaperRegister());
    var wage =
        Decision.of(
            "a", "w", Kind.PAY, 125, "EUR", "b", "DE89370400440532013000", null, name, null);
    var lot =
        List.of(new Transfer(BankSite.attempt(1), wage), BankSite.transfer(BankSite.attempt(2)));
    assertThat(site.gateway(0).handOver(lot, site.now, () -> true))
        .containsOnly(BankAnswer.PENDING);
    site.deliver(
        "a.xml",
        Iso20022.report(site.fetch().getFirst(), "", "TW3FA91C-0-1 RJCT BE04")
            .replace("</Rsn>", "</Rsn><AddtlInf>" + words + "</AddtlInf>"));
    return BankSite.ask(site.gateway(0), 1).getFirst();
  }
}
