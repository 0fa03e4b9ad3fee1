package org.tallyway.sandbox.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Kind;

/**
 * What a run measured and found. The figures at the top level are for {@code pay} decisions.
 *
 * @param paymentsPerS accepted payments of every kind, over the run's length or until the last
 *     {@code pay} was accepted (less its bank's time), whichever is longer
 * @param promptPerS the {@code pay} decisions a second whose added wait was 250 ms at most
 * @param addedP50Ms with the next three, each wait less the time that its bank took
 * @param longestStallMs the longest added wait of an instant payout; zero in a run of bulk lists
 * @param refused payments turned away at least once, even if a retry got them through. A hold or
 *     claw-back that waits for its audit is not refused.
 * @param wrong answers, receipts and bank records that no correct cluster gives
 * @param unfinished payments never known to be accepted
 * @param shed payments of the timed part that were dropped unsent, and are in no other figure
 * @param receipt the wait for the receipt alone, for every kind; only with two calls
 * @param startedUtcMs when the timed part began
 * @param maxMsBySecond the longest added wait among the payments due in each second from then
 * @param quickMaxMsBySecond the same, of those that their banks had for 3 s at most
 * @param refusedBySecond how many payments were refused, up to the last second that had any
 * @param countsByAddedMs for each added wait, rounded up, how many that were due in each second had
 *     it
 * @param samples some single payouts, while payouts are traced
 */
public record BenchReport(
    @JsonProperty("payments_per_s") double paymentsPerS,
    @JsonProperty("prompt_per_s") double promptPerS,
    double p50Ms,
    double p99Ms,
    double p999Ms,
    double maxMs,
    double addedP50Ms,
    double addedP99Ms,
    double addedP999Ms,
    double addedMaxMs,
    double longestStallMs,
    long refused,
    long wrong,
    long unfinished,
    long sent,
    long shed,
    Waits hold,
    Waits clawback,
    Waits receipt,
    Map<String, Long> refusals,
    Map<String, Long> faults,
    long startedUtcMs,
    List<Double> maxMsBySecond,
    List<Double> quickMaxMsBySecond,
    List<Long> refusedBySecond,
    Map<Long, List<Long>> countsByAddedMs,
    Samples.Taken samples) {

  private static final long PROMPT_MICROS = 250_000;

  /** How long some payments waited. */
  public record Waits(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    static Waits of(Histogram micros) {
      return new Waits(
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getValueAtPercentile(99.9) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }

  static BenchReport of(Plan plan, Instant started, Timings timings, Audit.Findings findings) {
    double seconds = Math.max(plan.length().toNanos(), timings.lastPayNanos()) / 1e9;
    Waits pay = Waits.of(timings.toBank(Kind.PAY));
    Waits added = Waits.of(timings.added());
    return new BenchReport(
        Math.rint(10 * timings.accepted() / seconds) / 10,
        Math.rint(
            1e9
                * timings.added().getCountBetweenValues(0, PROMPT_MICROS)
                / plan.length().toNanos()),
        pay.p50Ms(),
        pay.p99Ms(),
        pay.p999Ms(),
        pay.maxMs(),
        added.p50Ms(),
        added.p99Ms(),
        added.p999Ms(),
        added.maxMs(),
        Priority.ofList(plan.batch()) == Priority.INSTANT ? added.maxMs() : 0,
        total(findings.refusals()),
        total(findings.faults()),
        findings.unfinished(),
        findings.sent(),
        timings.shed(),
        Waits.of(timings.toBank(Kind.HOLD)),
        Waits.of(timings.toBank(Kind.CLAWBACK)),
        Waits.of(timings.toReceipt()),
        findings.refusals(),
        findings.faults(),
        started.toEpochMilli(),
        timings.worstPayBySecond().mapToObj(micros -> micros / 1e3).toList(),
        timings.worstQuickPayBySecond().mapToObj(micros -> micros / 1e3).toList(),
        timings.refusedBySecond().boxed().toList(),
        timings.addedBySecond().byMillis(),
        timings.samples().taken());
  }

  /** The report for a person. */
  public String text() {
    var text = new StringBuilder();
    text.append(String.format(Locale.ROOT, "%,.0f payments a second%n%n", paymentsPerS));
    text.append(
        String.format("%-22s%10s%10s%10s%10s%n", "wait in ms", "p50", "p99", "p99.9", "max"));
    row(text, "pay, to the bank", new Waits(sent, p50Ms, p99Ms, p999Ms, maxMs));
    row(
        text,
        "less the bank's time",
        new Waits(sent, addedP50Ms, addedP99Ms, addedP999Ms, addedMaxMs));
    row(text, "hold", hold);
    row(text, "claw-back", clawback);
    if (receipt.count() > 0) {
      row(text, "any, to its receipt", receipt);
    }
    text.append(
        String.format(
            Locale.ROOT,
            "%n%,d sent and checked: %,d wrong, %,d refused, %,d unfinished",
            sent,
            wrong,
            refused,
            unfinished));
    if (shed > 0) {
      text.append(String.format(Locale.ROOT, "%n%,d more were shed", shed));
    }
    faults.forEach((what, count) -> text.append("\n  wrong, " + count + ": " + what));
    refusals.forEach((why, count) -> text.append("\n  refused, " + count + ": " + why));
    return text.toString();
  }

  private static void row(StringBuilder text, String name, Waits waits) {
    text.append(
        String.format(
            Locale.ROOT,
            "%-22s%10.2f%10.2f%10.2f%10.2f%n",
            name,
            waits.p50Ms(),
            waits.p99Ms(),
            waits.p999Ms(),
            waits.maxMs()));
  }

  private static long total(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }
}
