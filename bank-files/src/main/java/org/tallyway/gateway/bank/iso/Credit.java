package org.tallyway.gateway.bank.iso;

import java.math.BigDecimal;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.protocol.decision.BankCodes;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PostalAddress;

/**
 * What a file tells the bank of one transfer.
 *
 * @param name the payee's; may be empty
 * @param bank the BIC or routing number of the payee's bank; may be empty
 * @param text for the payee's statement
 */
record Credit(
    Attempt attempt,
    BigDecimal amount,
    String currency,
    String name,
    String account,
    String bank,
    @Nullable PostalAddress address,
    String text) {
  Credit(Attempt attempt, BigDecimal amount, String currency, String name, String account) {
    this(attempt, amount, currency, name, account, "", null, attempt.reference());
  }

  static Credit of(Transfer transfer) {
    Decision decision = transfer.decision();
    return new Credit(
        transfer.attempt(),
        BigDecimal.valueOf(decision.amountMinor(), Decision.decimalsOf(decision.currency())),
        decision.currency(),
        Objects.requireNonNullElse(decision.payeeName(), ""),
        BankCodes.withoutRoutingNumber(decision.account()),
        bankOf(decision),
        decision.details().payeeAddress(),
        transfer.text());
  }

  /** Those of its texts, in each spelling, that could pass for a bank's word for a copy. */
  Stream<String> misleadingTexts() {
    return Stream.of(
            name,
            text,
            address == null ? null : address.street(),
            address == null ? null : address.town())
        .filter(Objects::nonNull)
        .filter(CopyWords::mayBeIn)
        .flatMap(each -> Stream.of(each, Sepa.spell(each)))
        .distinct();
  }

  static String bankOf(Decision decision) {
    return BankCodes.routingNumberIn(decision.account())
        .orElse(Objects.requireNonNullElse(decision.details().payeeBank(), ""));
  }
}
