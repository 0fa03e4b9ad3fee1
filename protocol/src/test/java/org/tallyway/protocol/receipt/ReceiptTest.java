package org.tallyway.protocol.receipt;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.Model;
import org.tallyway.protocol.Verdicts;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;

class ReceiptTest {
  private final Model model = Model.honest(1);
  private final Decision decision = model.decision("DE89370400440532013000");
  private final Receipt receipt =
      model.lane(0).issue(List.of(model.decision("A"), decision, model.decision("B"))).get(1);

  private Decision checkAsGateway(String text) {
    Receipt parsed = Receipt.parse(text);
    model.checkSigned(parsed.publicPart(), model.genesis);
    Decision opened = parsed.open();
    parsed.checkReadableBy(model.bank.passbook(opened.account()));
    return opened;
  }

  @Test
  void aReceiptOpensToItsDecisionAndIsRefusedWithAnyCharacterChanged() {
    assertThat(checkAsGateway(receipt.format())).isEqualTo(decision);
    Verdicts.assertEveryByteCounts(
        receipt.format().getBytes(US_ASCII), bytes -> checkAsGateway(new String(bytes, US_ASCII)));
  }

  @Test
  void aReceiptFromAnotherDeploymentIsRefusedEvenUnderTheSameKey() {
    assertThatThrownBy(
            () ->
                receipt
                    .publicPart()
                    .checkSignature(model.operator.publicKey(), new Model(2).genesis))
        .hasMessageContaining("this deployment");
  }

  @Test
  void aGoodSignatureIsRememberedOnlyForItsKeyAndDeployment() {
    PublicPart part = receipt.publicPart();
    assertThat(part.isSignedBy(model.operator.publicKey(), model.genesis)).isTrue();
    assertThat(part.isSignedBy(new SigningKey(Hash.ZERO).publicKey(), model.genesis)).isFalse();
    assertThat(part.isSignedBy(model.operator.publicKey(), new Model(2).genesis)).isFalse();
  }

  @Test
  void aBodyFiledUnderAnotherTagOrKeyIsNotPayable() {
    Passbook victim = model.bank.passbook(decision.account());
    Passbook alias = model.bank.passbook("ALIAS");
    assertThatThrownBy(() -> receipt.checkReadableBy(alias))
        .hasMessageContaining("its own account");
    assertThatThrownBy(
            () ->
                new Receipt(receipt.publicPart(), alias.encrypt(decision)).checkReadableBy(victim))
        .hasMessageContaining("does not open");
  }

  @Test
  void aRetryGivesTheSameBody() {
    Passbook passbook = model.bank.passbook("de89 3704 0044 0532 0130 00");
    assertThat(List.of(passbook.encrypt(decision), passbook.encrypt(decision)))
        .containsOnly(receipt.body());
  }

  @Test
  void theLongestDecisionFitsInAReceipt() {
    Decision longest =
        Decision.of(
            "i".repeat(128),
            "w".repeat(128),
            Kind.CLAWBACK,
            Decoder.MAX_NUMBER,
            "EUR",
            "b".repeat(64),
            "A".repeat(34),
            "é".repeat(256),
            "p".repeat(140),
            "r".repeat(128));
    Receipt issued =
        model.lane(1).issue(Collections.nCopies(BatchHeader.MAX_COUNT, longest)).getLast();
    assertThat(checkAsGateway(issued.format())).isEqualTo(longest);
  }

  @Test
  void aMistypedOrForeignPassbookIsRefusedRatherThanFoundEmpty() {
    String text = model.bank.passbook("A").format(model.genesis);
    Verdicts.assertEveryByteCounts(
        text.getBytes(US_ASCII),
        bytes -> Passbook.parse(new String(bytes, US_ASCII), model.genesis));
    assertThatThrownBy(() -> Passbook.parse(text, new Model(2).genesis))
        .hasMessageContaining("this deployment");
  }

  @Test
  void aReferenceSurvivesABanksHandling() {
    Reference longest = new Reference(Genesis.MAX_LANES - 1, Decoder.MAX_NUMBER);
    String text = longest.format(model.genesis);
    assertThat(text).matches("[A-Z0-9-]{1,30}");
    assertThat(
            Reference.findIn(
                "SEPA CREDIT " + text.toLowerCase(Locale.ROOT) + " trips", model.genesis))
        .contains(longest);
    assertThat(Reference.findIn(text, new Model(2).genesis)).isEmpty();
  }

  @Test
  void badFieldsAreRefusedByName() {
    assertThatThrownBy(() -> decision("a\n", 1, "EUR", "A")).hasMessageStartingWith("id");
    assertThatThrownBy(() -> decision("é".repeat(65), 1, "EUR", "A")).hasMessageStartingWith("id");
    assertThatThrownBy(() -> decision("\ud800", 1, "EUR", "A")).hasMessageStartingWith("id");
    assertThatThrownBy(() -> decision("a", 0, "EUR", "A")).hasMessageStartingWith("amount_minor");
    assertThatThrownBy(() -> decision("a", 1L << 53, "EUR", "A"))
        .hasMessageStartingWith("amount_minor");
    assertThatThrownBy(() -> decision("a", 1, "ZZZ", "A")).hasMessageStartingWith("currency");
    assertThatThrownBy(() -> decision("a", 1, "XXX", "A")).hasMessageStartingWith("currency");
    assertThatThrownBy(() -> decision("a", 1, "EUR", "straße")).hasMessageStartingWith("account");
    assertThatThrownBy(() -> decision("a", 1, "EUR", "  ")).hasMessageStartingWith("account");
    assertThat(decision("a", 1, "EUR", "00 ab").account()).isEqualTo("00AB");
  }

  private static Decision decision(String id, long amount, String currency, String account) {
    return Decision.of(id, "w", Kind.PAY, amount, currency, "bank-0", account, null, null, null);
  }
}
