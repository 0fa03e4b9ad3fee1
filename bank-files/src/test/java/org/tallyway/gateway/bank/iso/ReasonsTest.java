package org.tallyway.gateway.bank.iso;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Fault;

class ReasonsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Duplessis",
        "Duplantier",
        "Doubleday",
        "Dubbeldam",
        "Dejan Ilic",
        "Tom Reeds",
        "Breeds Ltd"
      })
  void aNameIsNoWordForADuplicate(String name) {
    Reasons reasons = saying("Wrong address for " + name);
    reasons.discount(name);
    assertThat(reasons.nameFault()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"AIB Dublin", "Dublino", "Wien-Döbling", "Dobler", "Doblas"})
  void norIsABranchsPlace(String place) {
    assertThat(saying("Account closed at " + place).nameFault()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Please double-check the IBAN",
        "Double-check the IBAN",
        "Kindly double check your beneficiary",
        "Doublecheck account details"
      })
  void norIsAdviceToCheckAgain(String advice) {
    assertThat(saying("Account closed. " + advice).nameFault()).isTrue();
  }

  @Test
  void aPayeeWhoIsAlreadyDeadIsNoDuplicate() {
    var reasons = new Reasons(Fault::of);
    reasons.take("/StsRsnInf/Rsn/Cd", "MD07");
    reasons.take("/StsRsnInf/AddtlInf", "Customer already deceased");
    assertThat(reasons.nameFault()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Duplicate file",
        "dupl. payment",
        "pago duplicado",
        "Doppeleinreichung",
        "Dublette",
        "Dublikat",
        "Afgekeurd wegens dubbeling",
        "Dubbelinbetalning",
        "Avvist pga. dobling",
        "Double-check the payment, it may be a repeat",
        "Double check failed",
        "Duplizierte Zahlung",
        "Dubbelop aangeleverd",
        "DUPLPMT",
        "pagamento doppio",
        "pago doble",
        "double payment",
        "doublon",
        "dubbele betaling",
        "dubbelbetalning",
        "already paid",
        "déjà traité",
        "reeds verwerkt",
        "già eseguito"
      })
  void aWordForADuplicateFreesNothing(String words) {
    assertThat(saying(words).nameFault()).isFalse();
  }

  @Test
  void whatTheReportQuotesFromTheTransferIsNotTheBanksWord() {
    for (String more : List.of("", ", duplicate")) {
      Reasons reasons = saying("Wrong address for Double Eagle Ltd (TW-1 duplicate keys)" + more);
      reasons.take("/OrgnlTxRef/Cdtr/Pty/Nm", "Double Eagle Ltd");
      reasons.take("/OrgnlTxRef/RmtInf/Ustrd", "TW-1 duplicate keys");

      assertThat(reasons.nameFault()).isEqualTo(more.isEmpty());
    }
  }

  private static Reasons saying(String words) {
    var reasons = new Reasons(Fault::of);
    reasons.take("/StsRsnInf/Rsn/Cd", "BE04");
    reasons.take("/StsRsnInf/AddtlInf", words);
    return reasons;
  }
}
