package org.tallyway.client.payout;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Wire;

/**
 * Payouts that wait for a person and were never sent, as they were listed. Someone who has seen
 * their sums can resume exactly these (journal/an-order-names-what-it-removes.md).
 */
public record WaitingPayouts(List<Line> lines) {
  private static final int DIGEST_BYTES = 8;

  /** {@code listedAtMs} is its {@code outcome_at_ms}. */
  public record Line(
      String id, long listedAtMs, String account, String currency, long amountMinor) {}

  /** What one account would get in one currency. */
  public record Share(String account, String currency, long count, long totalMinor) {
    private Share plus(Share more) {
      return new Share(
          account, currency, count + more.count, BatchSums.add(totalMinor, more.totalMinor));
    }
  }

  public WaitingPayouts {
    lines = List.copyOf(lines);
  }

  /**
   * Reads a list of those that need a person to its end. Those that are over a limit are taken
   * apart from the others, so that the end of a bank's outage clears none.
   *
   * @param pages gives the page at a cursor
   */
  public static WaitingPayouts read(
      Function<Optional<String>, PayoutPage> pages, boolean overLimit) {
    List<Line> lines = new ArrayList<>();
    Optional<String> next = Optional.empty();
    do {
      PayoutPage page = pages.apply(next);
      for (Payout payout : page.payouts()) {
        if (payout.remarks().reason().filter(reason -> takes(reason, overLimit)).isPresent()) {
          // One whose entry is lost for good has no decision, and cannot be paid.
          payout.decision().ifPresent(decision -> lines.add(lineOf(payout, decision)));
        }
      }
      next = page.next();
    } while (next.isPresent());
    return new WaitingPayouts(lines);
  }

  /** Resuming one beside a lost entry passes over a check, so that takes its id. */
  private static boolean takes(WaitReason reason, boolean overLimit) {
    return reason.isResumable()
        && reason != WaitReason.ENTRY_LOST
        && (reason == WaitReason.OVER_LIMIT) == overLimit;
  }

  private static Line lineOf(Payout payout, Decision decision) {
    return new Line(
        payout.id(),
        payout.particulars().outcomeAtMs(),
        decision.account(),
        decision.currency(),
        decision.amountMinor());
  }

  public WaitingPayouts without(Set<String> accounts) {
    return new WaitingPayouts(
        lines.stream().filter(line -> !accounts.contains(line.account)).toList());
  }

  /** Without those that were listed later. */
  public WaitingPayouts listedBy(long utcMs) {
    return new WaitingPayouts(lines.stream().filter(line -> line.listedAtMs <= utcMs).toList());
  }

  public long newestMs() {
    return lines.stream().mapToLong(Line::listedAtMs).max().orElse(0);
  }

  public BatchSums sums() {
    return new BatchSums(
        lines.size(),
        lines.stream()
            .collect(Collectors.toMap(Line::currency, Line::amountMinor, BatchSums::add)));
  }

  /** For each currency, up to so many of the accounts that would get the most. */
  public List<Share> largest(int most) {
    Map<String, Map<String, Share>> byCurrency = new TreeMap<>();
    for (Line line : lines) {
      byCurrency
          .computeIfAbsent(line.currency, _ -> new HashMap<>())
          .merge(
              line.account,
              new Share(line.account, line.currency, 1, line.amountMinor),
              Share::plus);
    }
    Comparator<Share> order =
        Comparator.comparingLong(Share::totalMinor).reversed().thenComparing(Share::account);
    return byCurrency.values().stream()
        .flatMap(shares -> shares.values().stream().sorted(order).limit(most))
        .toList();
  }

  /** Tells these from any others, even with the same count and totals. */
  public String digest() {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (Line line : lines) {
        Wire named = out -> out.text(line.id).number(line.listedAtMs);
        digest.update(named.toBytes());
      }
      return HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** As {@link PayoutQueries#resume(List, Map)} takes them. */
  public Map<String, Long> seenAtMs() {
    return lines.stream().collect(Collectors.toMap(Line::id, Line::listedAtMs));
  }

  public List<String> ids() {
    return lines.stream().map(Line::id).toList();
  }
}
