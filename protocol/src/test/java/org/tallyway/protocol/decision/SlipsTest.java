package org.tallyway.protocol.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlipsTest {
  private static final String IBAN = "DE62370400440532013001";

  @ParameterizedTest
  @ValueSource(
      ints = {
        0xA0, 0xAD, 0x34F, 0x2003, 0x2007, 0x200B, 0x200D, 0x200E, 0x2028, 0x202E, 0x202F, 0x2060,
        0x2800, 0x3000, 0x3164, 0xFE0F, 0xFEFF, 0xE0041, 0xE0100, 0xE0FFF
      })
  void anInvisibleCharacterIsNamedWhereverItStands(int character) {
    for (String id : new String[] {"%sa-1", "a%s-1", "a-1%s"}) {
      assertThat(slip(id.formatted(Character.toString(character)), IBAN).orElseThrow())
          .contains("U+%04X".formatted(character), "position " + (id.indexOf('%') + 1));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"=\"000101\"", "'000101", "=T(\"000101\")"})
  void anIdThatASpreadsheetWouldUnwrapIsASlipAndKeepsItsBytes(String id) {
    assertThat(slip(id, IBAN).orElseThrow()).contains("spreadsheet");
    assertThat(decision(id, IBAN).id()).isEqualTo(id);
    assertThat(slip("o'neil=\"1\"", IBAN)).isEmpty();
  }

  @Test
  void aPlainSpaceIsInvisibleOnlyAtAnEnd() {
    assertThat(slip("a-1 ", IBAN)).isPresent();
    assertThat(slip(" a-1", IBAN)).isPresent();
    assertThat(slip("week 1, Zoë, 週", IBAN)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "DE62370400440532013007, check digits",
    "de62370400440532013007, check digits",
    "acct_1Nv0FGQ9RKHgCVdK, must be an IBAN",
    "DE62370400440532031001, check digits",
    "DEO2120300000000202051, check digits",
    "DE99120300000000202051, check digits",
    "NL91ABNA04171643O0, check digits",
    "DE6237040044053201300, has 22",
    "NO938601111794, has 15",
    "NL91 ABNA 0417 1643 00 ABNANL2A, has 18",
    "IBAN NL91 ABNA 0417 1643 00, \"IBAN\" before",
    "iban NL91 ABNA 0417 1643 01, \"IBAN\" before",
    "Konto DE62370400440532013001, \"KONTO\" before"
  })
  void anAccountThatWasMeantAsAnIbanMustBeOne(String account, String cause) {
    assertThat(slip("a", account).orElseThrow()).contains(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        IBAN,
        "gb29 nwbk 6016 1331 9268 19",
        "NO9386011117947",
        "DE1234",
        "US12345678901234567",
        "00123456789012345678",
        "DELIVERYWALLET00000017"
      })
  void onlyAnIbanPassesAtABankThatHasNoFormOfItsOwn(String account) {
    Decision spelt = AccountForm.USUAL.spell(decision("a", account));

    assertThat(Slips.in(spelt, AccountForm.ALPHANUMERIC)).isEmpty();
    assertThat(Slips.in(spelt, AccountForm.USUAL).isEmpty())
        .isEqualTo(Ibans.isValid(spelt.account()));
  }

  @Test
  void anAccountThatMayHaveLostItsZerosIsToldWhatItsBankLacks() {
    assertThat(slip("a", "12345").orElseThrow()).contains("IBAN", ".accounts");
  }

  @Test
  void aDecisionWithSlipsIsStillWellFormed() {
    Decision issued = decision("a\u00A0", "DE62370400440532013007");
    assertThat(Decision.parse(issued.toBytes())).isEqualTo(issued);
  }

  @ParameterizedTest
  @CsvSource({
    "0012345678, 021000021, false",
    "021000021/0012345678, 021000021, true",
    "COBADEFF/0012345678, COBADEFFXXX, true",
    "COBADEFF/0012345678, DEUTDEFF, false",
    "123/0012345678, DEUTDEFF, false",
    "DE89370400440532013000, COBADEFF, true",
    "acct_1Abc, COBADEFF, true",
    "ana@example.org, COBADEFF, true"
  })
  void anAccountMustSayWhoseItIsWithoutThePayeesBank(String account, String bank, boolean fit) {
    Decision typed =
        Decision.of("a", "w", Kind.PAY, 1, "EUR", "bank-0", account, null, null, null)
            .with(new Details(null, null, bank, null));

    assertThat(Slips.in(typed, AccountForm.matching(".+")).isEmpty()).isEqualTo(fit);
  }

  private static Optional<String> slip(String id, String account) {
    return Slips.in(AccountForm.USUAL.spell(decision(id, account)), AccountForm.USUAL);
  }

  private static Decision decision(String id, String account) {
    return Decision.of(id, "w", Kind.PAY, 1, "EUR", "bank-0", account, null, null, null);
  }
}
