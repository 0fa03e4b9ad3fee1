package org.tallyway.ledger.store;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What came back of one executed payment.
 *
 * @param whole whether somebody has said that all of it did
 */
record MoneyBack(boolean whole, List<Return.Part> parts, String bankCode) implements Wire {
  static final MoneyBack NONE = new MoneyBack(false, List.of(), "");
  static final MoneyBack ALL = new MoneyBack(true, List.of(), "");

  /** The first code stands until more money comes back, so that two tellers do not take turns. */
  MoneyBack after(Return word) {
    MoneyBack next =
        switch (word.extent()) {
          case Return.Undo _ -> NONE;
          case Return.Whole _ -> new MoneyBack(true, List.of(), bankCode);
          case Return.Part part -> whole ? this : new MoneyBack(false, with(part), bankCode);
        };
    boolean takesCode =
        !word.bankCode().isEmpty() && (bankCode.isEmpty() || !next.report().equals(report()));
    return takesCode && !next.equals(NONE)
        ? new MoneyBack(next.whole, next.parts, word.bankCode())
        : next;
  }

  private List<Return.Part> with(Return.Part told) {
    var all = new ArrayList<>(parts);
    all.removeIf(part -> isSame(part, told) && part.minor() < told.minor());
    if (all.stream().noneMatch(part -> isSame(part, told))) {
      all.add(told);
    }
    return List.copyOf(all);
  }

  private static boolean isSame(Return.Part one, Return.Part other) {
    return one.source() == other.source() && one.id().equals(other.id());
  }

  PaymentReport report() {
    long paid = parts.stream().mapToLong(Return.Part::paidMinor).max().orElse(Long.MAX_VALUE);
    long[] sums = new long[Return.Source.values().length];
    long back = 0;
    for (Return.Part part : parts) {
      int source = part.source().ordinal();
      sums[source] = Math.min(paid, sums[source] + part.minor());
      back = Math.max(back, sums[source]);
    }
    return whole || back == paid
        ? PaymentReport.of(PaymentOutcome.RETURNED, 0, bankCode)
        : PaymentReport.of(PaymentOutcome.PAID, back, bankCode);
  }

  @Override
  public void encode(Encoder out) {
    out.bool(whole).list(parts).text(bankCode);
  }

  static MoneyBack decode(Decoder in) {
    return new MoneyBack(
        in.bool(),
        in.list(in.remaining(), Return.Part::decode),
        in.text(PaymentReport.MAX_CODE_BYTES));
  }
}
