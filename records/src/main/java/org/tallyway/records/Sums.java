package org.tallyway.records;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.PeriodTotals;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Counts and amounts by bank, currency, kind and outcome. For one thread. */
final class Sums implements Wire {
  private static final int LOW_BITS = Long.bitCount(Decoder.MAX_NUMBER);
  private static final Kind[] KINDS = Kind.values();
  private static final PaymentOutcome[] OUTCOMES = PaymentOutcome.values();
  private static final Comparator<Key> ORDER =
      Comparator.comparing(Key::bank)
          .thenComparing(Key::currency)
          .thenComparing(Key::kind)
          .thenComparing(Key::outcome);

  private record Key(String bank, String currency, Kind kind, PaymentOutcome outcome) {}

  /** A thousand of the largest amounts would overflow a long. */
  private record Sum(long count, BigInteger amountMinor) {
    @Nullable Sum plus(Sum other) {
      var both = new Sum(count + other.count, amountMinor.add(other.amountMinor));
      return both.count == 0 && both.amountMinor.signum() == 0 ? null : both;
    }
  }

  private final Map<Key, Sum> sums = new HashMap<>();

  /** Counts a decision where it stands after a row, and no longer where it stood before. */
  void addRow(Decision decision, DatedOutcome before, DatedOutcome after) {
    count(decision, before, -1);
    count(decision, after, 1);
  }

  private void count(Decision decision, DatedOutcome state, int sign) {
    if (state.outcome() != PaymentOutcome.UNKNOWN) {
      add(
          decision,
          state.paidMinor(decision) > 0 ? PaymentOutcome.PAID : state.outcome(),
          sign,
          decision.amountMinor());
    }
    if (state.returnedMinor(decision) > 0) {
      add(decision, PaymentOutcome.RETURNED, sign, state.returnedMinor(decision));
    }
  }

  private void add(Decision decision, PaymentOutcome outcome, int sign, long amountMinor) {
    add(decision.bank(), decision.currency(), decision.kind(), outcome, sign, amountMinor);
  }

  /** Counts one more with a sign of 1, and one less with -1. */
  void add(
      String bank, String currency, Kind kind, PaymentOutcome outcome, int sign, long amountMinor) {
    add(
        new Key(bank, currency, kind, outcome),
        new Sum(sign, BigInteger.valueOf(sign * amountMinor)));
  }

  private void add(Key key, Sum sum) {
    sums.merge(key, sum, Sum::plus);
  }

  void add(Sums other) {
    other.sums.forEach(this::add);
  }

  /** Adds what {@link #toBytes} gave. */
  void addStored(byte[] stored) {
    Decoder.parse(stored, in -> in.list(in.remaining(), Sums::decodeLine))
        .forEach(line -> add(line.getKey(), line.getValue()));
  }

  private static Map.Entry<Key, Sum> decodeLine(Decoder in) {
    return Map.entry(
        new Key(
            in.text(in.remaining()),
            in.text(in.remaining()),
            in.choice(KINDS),
            in.choice(OUTCOMES)),
        new Sum(
            in.i64(),
            BigInteger.valueOf(in.i64()).shiftLeft(LOW_BITS).add(BigInteger.valueOf(in.number()))));
  }

  @Override
  public void encode(Encoder out) {
    out.number(sums.size());
    sums.forEach(
        (key, sum) -> {
          out.text(key.bank).text(key.currency).choice(key.kind).choice(key.outcome);
          out.i64(sum.count).i64(sum.amountMinor.shiftRight(LOW_BITS).longValueExact());
          out.number(sum.amountMinor.longValue() & Decoder.MAX_NUMBER);
        });
  }

  List<PeriodTotals.Line> lines() {
    return sums.entrySet().stream()
        .sorted(Map.Entry.comparingByKey(ORDER))
        .map(each -> line(each.getKey(), each.getValue()))
        .toList();
  }

  private static PeriodTotals.Line line(Key key, Sum sum) {
    return new PeriodTotals.Line(
        key.bank, key.currency, key.kind, key.outcome, sum.count, sum.amountMinor);
  }
}
