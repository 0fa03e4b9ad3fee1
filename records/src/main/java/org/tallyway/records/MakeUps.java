package org.tallyway.records;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * What the payments that name one wage in {@code ref} come to at each moment. Each settles at most
 * the part that was owed when it was logged. What it pays beyond that may be a tip, or may be meant
 * for the wage, so it is unclear.
 */
final class MakeUps {
  /** Those that were logged between the same two rows of the wage. */
  private static final class Round {
    final long backMinor;
    final List<List<Linked>> lines = new ArrayList<>();
    Taken sum = Taken.NONE;

    Round(long backMinor) {
      this.backMinor = backMinor;
    }
  }

  private record Change(Round round, Taken by) {}

  private final Linked wage;
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private final NavigableMap<Long, Taken> byMoment = new TreeMap<>();

  /**
   * @param payments those of kind {@code pay} that name it, and are no reissues of it
   */
  static MakeUps naming(Linked wage, List<Linked> payments) {
    return new MakeUps(wage, payments, true);
  }

  /**
   * For payments that name an earlier try at the wage. They settle nothing, and whoever sent this
   * try has judged those that were logged before it.
   */
  static MakeUps namingEarlierTries(Linked wage, List<Linked> payments) {
    long sentAtMs = wage.decision().loggedAtMs();
    return new MakeUps(
        wage,
        payments.stream().filter(each -> each.decision().loggedAtMs() >= sentAtMs).toList(),
        false);
  }

  private MakeUps(Linked wage, List<Linked> payments, boolean nameIt) {
    this.wage = wage;
    wage.history.stream()
        .filter(Standing::hasLostAny)
        .findFirst()
        .ifPresent(failure -> linesOf(payments).forEach(tries -> place(tries, failure, nameIt)));
    NavigableMap<Long, List<Change>> changes = new TreeMap<>();
    rounds.values().forEach(round -> round.lines.forEach(tries -> follow(round, tries, changes)));
    changes.forEach(
        (atMs, all) -> {
          all.forEach(change -> change.round().sum = change.round().sum.plus(change.by()));
          byMoment.put(atMs, balance(round -> round.sum, new ArrayList<>()));
        });
  }

  Set<Long> moments() {
    return byMoment.keySet();
  }

  Taken at(long atMs) {
    Map.Entry<Long, Taken> last = byMoment.floorEntry(atMs);
    return last == null ? Taken.NONE : last.getValue();
  }

  /** The payments behind what is unclear then, and behind what is settled too if that is asked. */
  Stream<Linked> behind(long atMs, boolean settledToo) {
    List<Round> unclear = new ArrayList<>();
    balance(
        round ->
            round.lines.stream().map(tries -> paidBy(tries, atMs)).reduce(Taken.NONE, Taken::plus),
        unclear);
    return (settledToo ? rounds.values() : unclear)
        .stream()
            .flatMap(round -> round.lines.stream())
            .flatMap(
                tries -> tries.reversed().stream().filter(each -> counts(each, atMs)).limit(1));
  }

  /** Each payment with its reissues, the first try first. */
  private static List<List<Linked>> linesOf(List<Linked> payments) {
    Map<IdKey, Linked> byKey = new HashMap<>();
    payments.forEach(each -> byKey.put(each.key, each));
    Map<Optional<Linked>, List<Linked>> reissues =
        payments.stream()
            .collect(Collectors.groupingBy(each -> each.decision().replaces().map(byKey::get)));
    List<List<Linked>> lines = new ArrayList<>();
    for (Linked first : reissues.getOrDefault(Optional.<Linked>empty(), List.of())) {
      List<Linked> tries = new ArrayList<>(List.of(first));
      for (int next = 0; next < tries.size(); next++) {
        tries.addAll(reissues.getOrDefault(Optional.of(tries.get(next)), List.of()));
      }
      lines.add(tries);
    }
    return lines;
  }

  private void place(List<Linked> tries, DatedOutcome failure, boolean nameIt) {
    Brief first = tries.getFirst().decision();
    DatedOutcome seen = wage.stateAt(first.loggedAtMs());
    boolean mayAnswerAnEarlierTry = !nameIt && Standing.of(seen) != Standing.EXECUTED;
    if (!mayAnswerAnEarlierTry
        && tries.stream()
            .noneMatch(each -> mayAnswer(each, failure) || isMirrored(each, failure))) {
      return;
    }
    // A reissue of some other payment pays for that one.
    long backMinor =
        nameIt && first.replaces().isEmpty() && Standing.of(seen) == Standing.EXECUTED
            ? seen.remarks().returnedMinor()
            : 0;
    rounds
        .computeIfAbsent(backMinor == 0 ? -1 : seen.atMs(), _ -> new Round(backMinor))
        .lines
        .add(tries);
  }

  /**
   * The ledger knows of a return before the wage's lane has dated it. The log tries not to log a
   * payment in between, and never sends one.
   */
  private static boolean mayAnswer(Linked payment, DatedOutcome failure) {
    return payment.decision().loggedAtMs() >= failure.atMs()
        || ((failure.outcome() == PaymentOutcome.PAID
                || failure.outcome() == PaymentOutcome.RETURNED)
            && payment.stateAt(failure.atMs() - 1).outcome() == PaymentOutcome.NOT_SENT);
  }

  /** A mirror dates a failure when it hears of it, which may be long after the old system did. */
  private boolean isMirrored(Linked payment, DatedOutcome failure) {
    return Stream.concat(wage.history.stream(), payment.history.stream())
        .anyMatch(row -> row.outcome() == PaymentOutcome.RECORDED && row.atMs() <= failure.atMs());
  }

  private void follow(Round round, List<Linked> tries, Map<Long, List<Change>> changes) {
    Taken before = Taken.NONE;
    for (long atMs : Linked.momentsOf(tries)) {
      Taken after = paidBy(tries, atMs);
      changes
          .computeIfAbsent(atMs, _ -> new ArrayList<>())
          .add(new Change(round, after.minus(before)));
      before = after;
    }
  }

  /** The log knows no rates of exchange, so a payment in another currency may be the whole. */
  private Taken paidBy(List<Linked> tries, long atMs) {
    long paid = 0;
    long logged = 0;
    for (Linked each : tries) {
      long amount = (each.hasCurrencyOf(wage) ? each : wage).decision().amountMinor();
      if (counts(each, atMs)) {
        paid = Math.max(paid, amount);
      } else if (each.standingAt(atMs) == Standing.UNDER_WAY) {
        logged = Math.max(logged, amount);
      }
    }
    return Taken.of(paid, Math.max(0, logged - paid), 0);
  }

  /** One that failed is owed in its own right, so the wage is rid of that part. */
  private static boolean counts(Linked payment, long atMs) {
    Standing standing = payment.standingAt(atMs);
    return standing == Standing.EXECUTED || standing == Standing.FAILED;
  }

  /** Adds to {@code unclear} the rounds that paid more than they found owed. */
  private Taken balance(Function<Round, Taken> paidIn, List<Round> unclear) {
    Taken all = Taken.NONE;
    for (Round round : rounds.values()) {
      Taken paid = paidIn.apply(round);
      BigInteger owed =
          BigInteger.valueOf(round.backMinor).subtract(all.settled()).max(BigInteger.ZERO);
      BigInteger settled = paid.settled().min(owed);
      all = all.plus(new Taken(settled, paid.underWay(), paid.settled().subtract(settled)));
      if (!settled.equals(paid.settled())) {
        unclear.add(round);
      }
    }
    return all;
  }
}
