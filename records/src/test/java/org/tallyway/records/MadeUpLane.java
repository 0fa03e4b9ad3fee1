package org.tallyway.records;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.client.records.OpenList;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.window.Windows;

/**
 * A lane of any size that is computed and not stored. Three fifths of its payouts are spread over
 * 29 days, and the rest over the 30th. A few of its 9 million workers are far busier than the
 * others. One in 20 is a hold and one in 200 is rejected, and nine in ten of those are released or
 * reissued in another lane.
 */
record MadeUpLane(int lane, int lanes, long payouts, long startMs, long seed)
    implements LaneSource {
  static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** Outcomes come in another order within so many. */
  static final int MIXED = 64;

  private static final int IN_WINDOW = 460;
  private static final int IN_PAGE = 86 * MIXED;
  private static final String[] CURRENCIES = {"EUR", "EUR", "USD", "GBP"};

  LoggedDecision payout(long number) {
    var dice = new SplittableRandom(seed + 31 * number + lane);
    long worker = (long) (9_000_000 * Math.pow(dice.nextDouble(), 3));
    int other = lanes == 1 ? lane : lane % (lanes - 1) + 1;
    boolean releases = number % 20 == 10 && number % 200 != 10;
    boolean reissues = number % 200 == 107 && number % 2000 != 107;
    var decision =
        new Decision(
                idOf(lane, number),
                "w-" + worker,
                number % 20 == 0 ? Kind.HOLD : releases ? Kind.RELEASE : Kind.PAY,
                amountMinor(number),
                CURRENCIES[(int) (number / 20 % 4)],
                "bank-" + worker % 14,
                "DE8937040044" + (1_000_000_000L + 97 * worker),
                "week " + number % 5 + " trips",
                "Payee " + Long.toString(7919 * worker, 36),
                releases ? idOf(other, number - 10) : null)
            .with(new Details(reissues ? idOf(other, number - 100) : null, null, null, null));
    return new LoggedDecision(
        slotOf(number),
        decision,
        "engine",
        number / 20_000 % 4 == 0 ? "run-" + number / 20_000 : "",
        loggedAtMs(number));
  }

  long amountMinor(long number) {
    return 100L + Math.floorMod((number % 10 == 0 ? number / 20 : number + seed) * 7919, 50_000);
  }

  private static String idOf(int lane, long number) {
    return Long.toHexString(new SplittableRandom(number * 64 + lane).nextLong()) + "-" + number;
  }

  static PaymentOutcome outcomeOf(long number) {
    return number % 200 == 7 ? PaymentOutcome.REJECTED : PaymentOutcome.PAID;
  }

  /** What a list must total for this lane, just before a time. */
  long openMinor(OpenList list, long beforeMs) {
    boolean isHold = list == OpenList.HOLDS;
    int every = isHold ? 20 : 200;
    return LongStream.iterate(isHold ? 0 : 7, number -> number < payouts, number -> number + every)
        .filter(number -> paidAtMs(number) < beforeMs)
        .filter(
            number ->
                number / every % 10 == 0
                    || number + every / 2 >= payouts
                    || paidAtMs(number + every / 2) >= beforeMs)
        .map(this::amountMinor)
        .sum();
  }

  long loggedAtMs(long number) {
    double quiet = 0.6 * payouts;
    double days =
        number < quiet ? 29 * number / quiet : 29 + 0.999 * (number - quiet) / (payouts - quiet);
    return startMs + (long) (days * DAY_MS) / 5 * 5;
  }

  long paidAtMs(long number) {
    return loggedAtMs(number | (MIXED - 1L)) + 500;
  }

  @Override
  public LanePage page(LanePage.Place from, boolean advance) {
    long end = Math.min(payouts, from.events() + IN_PAGE);
    return new LanePage(
        Hash.ZERO,
        LongStream.range(from.events(), end).mapToObj(this::payout).toList(),
        List.of(),
        LanePage.Unopened.NONE,
        LongStream.range(from.events(), end)
            .map(number -> number - number % MIXED + 37 * number % MIXED)
            .mapToObj(
                number ->
                    new LanePage.Change(
                        slotOf(number),
                        new DatedOutcome(outcomeOf(number), Remarks.NONE, paidAtMs(number))))
            .toList(),
        new LanePage.Place(slotOf(end), end, Hash.ZERO),
        Optional.of(advance ? System.currentTimeMillis() : startMs + 31 * DAY_MS)
            .filter(_ -> end == payouts),
        lanes,
        false);
  }

  /** Only an index that drops rows asks for any. */
  @Override
  public List<LoggedDecision> decisions(long slot) {
    return List.of();
  }

  static long slotOf(long number) {
    return Windows.firstSlot(number / IN_WINDOW) + number % IN_WINDOW;
  }
}
