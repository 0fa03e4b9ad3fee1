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
 * @param told what the bank itself has said. It outlasts an undo, since gateways go on repeating
 *     it.
 */
record MoneyBack(boolean whole, List<Return.Part> parts, String bankCode, Told told)
    implements Wire {
  /** The most that a bank has said came back. */
  record Told(boolean whole, List<Return.Part> parts) {
    static final Told NOTHING = new Told(false, List.of());

    Told after(Return.Extent word) {
      return switch (word) {
        // A bank takes back only a whole return, which another gateway may still be telling.
        case Return.Undo _, Return.Whole _ -> new Told(true, List.of());
        case Return.Part part -> whole ? this : new Told(false, with(parts, part));
      };
    }
  }

  static final MoneyBack NONE = new MoneyBack(false, List.of(), "", Told.NOTHING);
  static final MoneyBack ALL = new MoneyBack(true, List.of(), "", Told.NOTHING);

  MoneyBack after(Return word) {
    return after(word, false);
  }

  /**
   * The first code stands until more money comes back, so that two tellers do not take turns.
   *
   * @param isNew whether a bank's word is known to be no repeat, even if it says no more than
   *     before
   */
  MoneyBack after(Return word, boolean isNew) {
    Told heard = word.bank().isEmpty() ? told : told.after(word.extent());
    boolean mayRepeat = !isNew && !word.bank().isEmpty() && heard.equals(told);
    if (mayRepeat && !(word.extent() instanceof Return.Undo)) {
      return this;
    }
    MoneyBack next =
        switch (word.extent()) {
          case Return.Undo _ -> new MoneyBack(false, List.of(), "", heard);
          case Return.Whole _ -> new MoneyBack(true, List.of(), bankCode, heard);
          case Return.Part part ->
              new MoneyBack(whole, whole ? parts : with(parts, part), bankCode, heard);
        };
    boolean takesCode =
        !word.bankCode().isEmpty() && (bankCode.isEmpty() || !next.report().equals(report()));
    return takesCode && !(word.extent() instanceof Return.Undo)
        ? new MoneyBack(next.whole, next.parts, word.bankCode(), heard)
        : next;
  }

  private static List<Return.Part> with(List<Return.Part> parts, Return.Part told) {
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

  boolean isAsMuchAs(MoneyBack other) {
    return report().outcome() == other.report().outcome()
        && report().returnedMinor() == other.report().returnedMinor();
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
    out.bool(whole).list(parts).text(bankCode).bool(told.whole()).list(told.parts());
  }

  static MoneyBack decode(Decoder in) {
    return new MoneyBack(
        in.bool(),
        in.list(in.remaining(), Return.Part::decode),
        in.text(PaymentReport.MAX_CODE_BYTES),
        new Told(in.bool(), in.list(in.remaining(), Return.Part::decode)));
  }
}
