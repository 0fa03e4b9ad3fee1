package org.tallyway.simulator.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.simulator.load.Payouts.Times;

/**
 * How long one run under load kept cash-outs waiting, and what its fault cost the lane's leader.
 * Rates and costs are given as for a real lane: see {@link Work#SCALE}.
 */
public final class Report {
  /** A cash-out that waits no longer than this, beyond its bank's time, is prompt. */
  static final Duration PROMPT = Duration.ofMillis(500);

  private static final long SPELL_NANOS = Duration.ofMillis(500).toNanos();
  private static final int IDLE_SPELLS = 3;
  private static final long IDLE_SPELL_NANOS = Duration.ofMillis(500).toNanos();

  private final Trial trial;
  private final List<Times> all;
  private final List<Times> cashOuts;
  private final Leaders leaders;
  private final long calmFrom;
  private final long struckAt;
  private final long unloadedAt;
  private final long endedAt;
  private final long caughtUpAt;
  private final int refused;

  Report(
      Trial trial, Payouts payouts, Leaders leaders, long calmFrom, long struckAt, long endedAt) {
    this.trial = trial;
    this.leaders = leaders;
    this.calmFrom = calmFrom;
    this.struckAt = struckAt;
    this.endedAt = endedAt;
    unloadedAt = struckAt + trial.loadAfter().toNanos();
    all = List.copyOf(payouts.all());
    refused = payouts.withdrawn();
    cashOuts = all.stream().filter(each -> each.cashOut && each.offered >= calmFrom).toList();
    long floorEnds = struckAt + trial.upset().floor.toNanos();
    caughtUpAt =
        Stream.concat(late(), all.stream().filter(each -> each.offered <= floorEnds))
            .mapToLong(each -> Math.min(each.ended(), endedAt))
            .reduce(struckAt, Math::max);
  }

  /** The longest that a cash-out waited, beyond its bank's time. */
  public Duration longestStall() {
    return longestStallOf(cashOuts.stream());
  }

  /** The same, among those that ended before the fault. */
  public Duration longestCalmStall() {
    return longestStallOf(cashOuts.stream().filter(each -> each.ended() < struckAt));
  }

  /** From the fault until the last cash-out that was not prompt had ended. */
  public Duration promptAgainAfter() {
    return Duration.ofNanos(
        late().mapToLong(each -> Math.min(each.ended(), endedAt) - struckAt).reduce(0, Math::max));
  }

  /** Whether the lane had caught up before the load stopped. */
  public boolean recovered() {
    return promptAgainAfter().compareTo(trial.loadAfter()) < 0;
  }

  /** The payouts that were open this long after the fault began. */
  public long backlogAfter(Duration time) {
    long at = struckAt + time.toNanos();
    return all.stream().filter(each -> each.offered <= at && each.ended() > at).count();
  }

  /** The cash-outs that the library refused. They count in no other figure. */
  public int refused() {
    return refused;
  }

  public long changesOfLeader() {
    return leaders.changesSince(struckAt);
  }

  /**
   * The most by which a cash-out was younger than one that the bank paid over a second after it.
   * The order within a second is left free, since a backlog rightly leaves in large rounds.
   */
  public Duration worstOvertaking() {
    List<Times> asPaid =
        cashOuts.stream().sorted(Comparator.comparingLong(times -> times.executed)).toList();
    long youngest = 0;
    long worst = 0;
    int earlier = 0;
    for (Times each : asPaid) {
      while (each.executed - asPaid.get(earlier).executed > Duration.ofSeconds(1).toNanos()) {
        youngest = Math.max(youngest, asPaid.get(earlier++).offered);
      }
      worst = Math.max(worst, youngest - each.offered);
    }
    return Duration.ofNanos(worst);
  }

  /** The leader's processor time for a payout before the fault. */
  public double firstTryMicros() {
    return usual(Bill::nanos) / Work.SCALE / 1e3;
  }

  /** The payouts that were open at some moment between the fault and the lane's catching up. */
  public long openPayouts() {
    return open().count();
  }

  /** What an open payout cost the leaders in all, in first tries. Cold code counts as warm here. */
  public double workForOpenPayout() {
    return forOpenPayout(Bill::nanos) / usual(Bill::nanos);
  }

  /** From the fault until the load stopped. */
  public double paidPerSecond(boolean cashOuts) {
    long paid = endedBetween(struckAt, unloadedAt).filter(each -> each.cashOut == cashOuts).count();
    return paid * Work.SCALE * 1e9 / Math.max(1, unloadedAt - struckAt);
  }

  /** Of the cash-outs that were offered from the fault on. */
  private String waits() {
    long[] sorted =
        cashOuts.stream()
            .filter(each -> each.offered >= struckAt)
            .mapToLong(this::stallNanos)
            .sorted()
            .toArray();
    long prompt = LongStream.of(sorted).filter(nanos -> nanos <= PROMPT.toNanos()).count();
    return sorted.length == 0
        ? ""
        : String.format(
            Locale.ROOT,
            "; of %d since, %d%% were prompt, and half waited %.2f s",
            sorted.length,
            100 * prompt / sorted.length,
            sorted[sorted.length / 2] / 1e9);
  }

  private Stream<Times> open() {
    return all.stream().filter(each -> each.offered <= caughtUpAt && each.ended() > struckAt);
  }

  /** One that was offered before the fault counts as having had a usual first try by then. */
  private double forOpenPayout(ToLongFunction<Bill> measure) {
    double before = usual(measure) * open().filter(each -> each.offered <= struckAt).count();
    return (before + beyondIdle(measure, struckAt, caughtUpAt)) / openPayouts();
  }

  private double usual(ToLongFunction<Bill> measure) {
    return beyondIdle(measure, calmFrom, struckAt) / endedBetween(calmFrom, struckAt).count();
  }

  /** Heartbeats and the like would otherwise make a long wait look like work. */
  private double beyondIdle(ToLongFunction<Bill> measure, long from, long to) {
    // The least of a few spells, since a start's own work falls in some.
    long idle =
        LongStream.rangeClosed(1, IDLE_SPELLS)
            .map(spell -> LoadRun.START.toNanos() - spell * IDLE_SPELL_NANOS)
            .map(at -> measure.applyAsLong(leaders.workBetween(at, at + IDLE_SPELL_NANOS)))
            .min()
            .orElseThrow();
    return measure.applyAsLong(leaders.workBetween(from, to))
        - (double) idle * (to - from) / IDLE_SPELL_NANOS;
  }

  private Stream<Times> endedBetween(long from, long to) {
    return all.stream().filter(each -> each.ended() > from && each.ended() <= to);
  }

  private Stream<Times> late() {
    return cashOuts.stream().filter(each -> stallNanos(each) > PROMPT.toNanos());
  }

  private Duration longestStallOf(Stream<Times> some) {
    return Duration.ofNanos(some.mapToLong(this::stallNanos).reduce(0, Math::max));
  }

  private long stallNanos(Times times) {
    return Math.min(times.ended(), endedAt) - times.offered - times.bankNanos;
  }

  /** A line for each half second in which a cash-out was offered that was not prompt. */
  List<String> lateSpells() {
    Map<Long, List<Times>> bySpell =
        cashOuts.stream()
            .collect(groupingBy(each -> each.offered / SPELL_NANOS, TreeMap::new, toList()));
    bySpell.values().removeIf(some -> longestStallOf(some.stream()).compareTo(PROMPT) <= 0);
    return bySpell.entrySet().stream()
        .map(
            spell ->
                "offered from %d ms; paid at %s; answered at %s"
                    .formatted(
                        spell.getKey() * SPELL_NANOS / 1_000_000,
                        quartiles(spell.getValue(), each -> each.executed),
                        quartiles(spell.getValue(), each -> each.answered)))
        .toList();
  }

  private static List<Long> quartiles(List<Times> some, ToLongFunction<Times> time) {
    long[] sorted = some.stream().mapToLong(time).sorted().toArray();
    return IntStream.rangeClosed(0, 4)
        .mapToObj(quarter -> sorted[(sorted.length - 1) * quarter / 4] / 1_000_000)
        .toList();
  }

  /** What the leader did for a payout before the fault, and for an open one. */
  String itemised() {
    var table = new StringBuilder("  work               usual    open  its us\n");
    for (Work work : Work.values()) {
      table.append(
          String.format(
              Locale.ROOT,
              "  %-15s %8.1f %7.1f %7.1f%n",
              work,
              usual(bill -> bill.of(work)),
              forOpenPayout(bill -> bill.of(work)),
              forOpenPayout(bill -> bill.of(work)) * work.nanos / Work.SCALE / 1e3));
    }
    return table.toString().stripTrailing();
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        """
        longest stall %.2f s (%.2f before the fault); prompt again after %.1f s%s
          changes of leader %d; overtaken by %.1f s; paid %.0f cash-outs and %.0f rows a second; refused %d%s
          for each of %d open payouts: %.1f reads (usually %.1f), %.1f calls (%.1f), %.2f first tries of %.0f us\
        """,
        seconds(longestStall()),
        seconds(longestCalmStall()),
        seconds(promptAgainAfter()),
        recovered() ? "" : ", once the load had stopped",
        changesOfLeader(),
        seconds(worstOvertaking()),
        paidPerSecond(true),
        paidPerSecond(false),
        refused,
        waits(),
        openPayouts(),
        forOpenPayout(Report::reads),
        usual(Report::reads),
        forOpenPayout(Report::calls),
        usual(Report::calls),
        workForOpenPayout(),
        firstTryMicros());
  }

  private static long reads(Bill bill) {
    return bill.of(Work.READ);
  }

  private static long calls(Bill bill) {
    return bill.of(Work.ENGINE_CALL) + bill.of(Work.NODE_CALL);
  }

  private static double seconds(Duration time) {
    return time.toMillis() / 1e3;
  }
}
