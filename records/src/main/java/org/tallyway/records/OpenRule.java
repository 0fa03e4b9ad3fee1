package org.tallyway.records;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.OpenList;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.records.Linked.Step;

/**
 * How much of a decision is owed or held at each moment, as docs/owed.md has it. A moment's answer
 * rests only on rows up to that moment, so it is the same in whichever order the lanes are read. It
 * remembers what it has worked out, so no row may be taken while it is in use.
 */
final class OpenRule {
  private final Function<IdKey, Linked> known;
  private final Function<Linked, List<Linked>> followers;
  private final Map<Linked, Line> lines = new HashMap<>();
  private final Map<Linked, MakeUps> makeUps = new HashMap<>();
  private final Map<Linked, MakeUps> strays = new HashMap<>();
  private final Map<Line, Map<Linked, List<Linked>>> paymentsOfLines = new HashMap<>();
  private final Map<Line, Map<Linked, List<Step>>> stepsOfLines = new HashMap<>();

  /**
   * @param known gives an unseen one for an id of which nothing is known
   * @param followers those whose {@code ref} names one
   */
  OpenRule(Function<IdKey, Linked> known, Function<Linked, List<Linked>> followers) {
    this.known = known;
    this.followers = followers;
  }

  List<Step> stepsOf(Linked item) {
    if (!item.isSeen()) {
      return List.of();
    } else if (item.decision().kind() == Kind.HOLD) {
      return stepsOfHold(item);
    }
    return hasEverLost(item)
        ? stepsOfLines.computeIfAbsent(lineOf(item), this::stepsOf).getOrDefault(item, List.of())
        : List.of();
  }

  /** Those whose steps may change when these have new rows, themselves among them. */
  Set<Linked> restingOn(Collection<Linked> changed) {
    Set<Linked> near = new LinkedHashSet<>(changed);
    for (Linked each : changed) {
      Optional<Linked> named = namedBy(each);
      named.ifPresent(near::add);
      named
          .filter(OpenRule::hasEverLost)
          .ifPresent(
              failed -> lineOf(failed).tries().forEach(its -> namedBy(its).ifPresent(near::add)));
      if (each.decision().kind() == Kind.HOLD) {
        near.addAll(followers.apply(each));
      }
    }
    Set<Linked> all = new LinkedHashSet<>();
    near.stream().map(this::lineOf).distinct().forEach(line -> all.addAll(line.tries()));
    return all;
  }

  /** The payments that may have paid some of an item that is open then, the largest first. */
  List<Linked> mayHavePaid(Linked item, long atMs, int limit) {
    Stream<Linked> payments;
    if (item.decision().kind() == Kind.HOLD) {
      payments =
          followers.apply(item).stream()
              .filter(taker -> hasEverLost(taker) && taker.standingAt(atMs).isUnpaidForGood())
              .filter(taker -> !isReplaced(taker, atMs))
              .flatMap(taker -> behindBoth(taker, atMs, !taker.hasCurrencyOf(item)));
    } else if (item.standingAt(atMs) == Standing.EXECUTED) {
      payments = behindBoth(item, atMs, false);
    } else {
      var tries = new Tries(lineOf(item));
      lineOf(item).tries().forEach(each -> tries.move(each, atMs));
      Optional<Linked> due = tries.due(atMs);
      payments =
          Stream.concat(
              due.stream()
                  .flatMap(tries::namedFrom)
                  .flatMap(each -> makeUpsOf(each).behind(atMs, !each.hasCurrencyOf(item))),
              due.stream().flatMap(each -> straysOf(each).behind(atMs, false)));
    }
    return payments
        .distinct()
        .sorted(
            Comparator.<Linked, Boolean>comparing(each -> each.hasCurrencyOf(item))
                .thenComparingLong(each -> -each.decision().amountMinor())
                .thenComparingInt(each -> each.decision().lane())
                .thenComparingLong(each -> each.decision().slot()))
        .limit(limit)
        .toList();
  }

  private Stream<Linked> behindBoth(Linked payment, long atMs, boolean settledToo) {
    return Stream.concat(
        makeUpsOf(payment).behind(atMs, settledToo), straysOf(payment).behind(atMs, false));
  }

  private List<Step> stepsOfHold(Linked hold) {
    NavigableMap<Long, Taken> changes = new TreeMap<>();
    Linked.momentsOf(List.of(hold)).forEach(atMs -> changes.put(atMs, Taken.NONE));
    for (Linked taker : followers.apply(hold)) {
      Set<Long> moments = Linked.momentsOf(List.of(taker));
      if (hasEverLost(taker)) {
        moments.addAll(makeUpsOf(taker).moments());
        moments.addAll(straysOf(taker).moments());
        moments.addAll(Linked.momentsOf(taker.successors.stream().map(known).toList()));
      }
      Taken before = Taken.NONE;
      for (long atMs : moments) {
        Taken after = takenOf(hold, taker, atMs);
        changes.merge(atMs, after.minus(before), Taken::plus);
        before = after;
      }
    }
    List<Step> steps = new ArrayList<>();
    Taken taken = Taken.NONE;
    for (Map.Entry<Long, Taken> change : changes.entrySet()) {
      long atMs = change.getKey();
      taken = taken.plus(change.getValue());
      DatedOutcome state = hold.stateAt(atMs);
      long held = hold.decision().amountMinor() - state.remarks().returnedMinor();
      add(
          steps,
          Standing.of(state) == Standing.EXECUTED
              ? taken.from(atMs, OpenList.HOLDS, Math.max(0, held))
              : Step.closed(atMs));
    }
    return steps;
  }

  /** The log knows no rates of exchange, so a part in another currency is the whole. */
  private Taken takenOf(Linked hold, Linked taker, long atMs) {
    long part = (taker.hasCurrencyOf(hold) ? taker : hold).decision().amountMinor();
    Standing standing = taker.standingAt(atMs);
    if (taker.decision().kind() == Kind.HOLD || standing == Standing.UNSEEN) {
      return Taken.NONE;
    } else if (!standing.isUnpaidForGood()) {
      return standing == Standing.EXECUTED ? Taken.of(part, 0, 0) : Taken.of(0, part, 0);
    }
    // Its part is held again, but for what the worker has had in its place.
    Taken madeUp =
        hasEverLost(taker) ? inCurrencyOf(hold, taker, paidFor(taker, atMs)) : Taken.NONE;
    return isReplaced(taker, atMs) ? madeUp.onlySettled() : madeUp;
  }

  private boolean isReplaced(Linked payout, long atMs) {
    return payout.successors.stream()
        .map(key -> known.apply(key).standingAt(atMs))
        .anyMatch(standing -> standing == Standing.EXECUTED || standing == Standing.FAILED);
  }

  private Map<Linked, List<Step>> stepsOf(Line line) {
    var tries = new Tries(line);
    NavigableMap<Long, Set<Linked>> touched = new TreeMap<>();
    for (Linked each : line.tries()) {
      Set<Long> moments = Linked.momentsOf(List.of(each));
      holdOf(each).ifPresent(hold -> moments.addAll(Linked.momentsOf(List.of(hold))));
      if (hasEverLost(each)) {
        moments.addAll(makeUpsOf(each).moments());
        moments.addAll(straysOf(each).moments());
      }
      moments.forEach(atMs -> touched.computeIfAbsent(atMs, _ -> new LinkedHashSet<>()).add(each));
    }
    Map<Linked, List<Step>> steps = new HashMap<>();
    Optional<Linked> listed = Optional.empty();
    for (Map.Entry<Long, Set<Linked>> moment : touched.entrySet()) {
      long atMs = moment.getKey();
      Set<Linked> stale = moment.getValue();
      stale.forEach(each -> tries.move(each, atMs));
      listed.ifPresent(stale::add);
      Optional<Linked> due = tries.due(atMs);
      listed = due.map(tries::listedFor);
      listed.ifPresent(stale::add);
      for (Linked each : stale) {
        Step step = Step.closed(atMs);
        if (listed.equals(Optional.of(each))) {
          step = tries.whole(due.orElseThrow(), atMs);
        } else if (hasEverLost(each) && each.standingAt(atMs) == Standing.EXECUTED) {
          long backMinor = each.stateAt(atMs).remarks().returnedMinor();
          step = paidFor(each, atMs).from(atMs, OpenList.OWED, backMinor);
        }
        add(steps.computeIfAbsent(each, _ -> new ArrayList<>()), step);
      }
    }
    return steps;
  }

  /** The tries of one line by how they stand, as time moves on. */
  private final class Tries {
    private final Line line;
    private final Map<Standing, NavigableSet<Linked>> byStanding = new EnumMap<>(Standing.class);
    private final List<Linked> named;

    Tries(Line line) {
      this.line = line;
      for (Standing standing : Standing.values()) {
        byStanding.put(standing, new TreeSet<>(line.order()));
      }
      named =
          line.tries().stream()
              .filter(each -> hasEverLost(each) && !makeUpsOf(each).moments().isEmpty())
              .toList();
    }

    void move(Linked each, long atMs) {
      byStanding.values().forEach(some -> some.remove(each));
      those(each.standingAt(atMs)).add(each);
    }

    /**
     * The try whose amount is owed, if none was paid. A cancellation withdraws a reissue with its
     * amount. A try that took from a hold is held again, and leaves the wage as it was before.
     */
    Optional<Linked> due(long atMs) {
      if (!those(Standing.EXECUTED).isEmpty()) {
        return Optional.empty();
      }
      return newestOwn(Standing.FAILED, atMs).or(() -> newestOwn(Standing.CANCELLED, atMs));
    }

    private Optional<Linked> newestOwn(Standing standing, long atMs) {
      return those(standing).descendingSet().stream()
          .filter(each -> each.decision().kind() == Kind.PAY)
          .filter(
              each ->
                  holdOf(each).filter(its -> its.standingAt(atMs) == Standing.EXECUTED).isEmpty())
          .findFirst();
    }

    /** The one that a reissue must name, unless the sum cannot be given in its currency. */
    Linked listedFor(Linked due) {
      return Stream.of(Standing.FAILED, Standing.CANCELLED)
          .map(this::those)
          .filter(some -> !some.isEmpty())
          .map(NavigableSet::getLast)
          .reduce((failed, other) -> line.depthOf(other) > line.depthOf(failed) ? other : failed)
          .filter(due::hasCurrencyOf)
          .orElse(due);
    }

    /** The tries from that one on that some payment names. */
    Stream<Linked> namedFrom(Linked due) {
      return named.stream().filter(each -> line.depthOf(each) >= line.depthOf(due));
    }

    Step whole(Linked due, long atMs) {
      long amountMinor = due.decision().amountMinor();
      return namedFrom(due)
          .map(each -> inCurrencyOf(due, each, makeUpsOf(each).at(atMs)))
          .reduce(
              Taken.of(0, those(Standing.UNDER_WAY).isEmpty() ? 0 : amountMinor, 0), Taken::plus)
          .plus(straysOf(due).at(atMs))
          .from(
              atMs,
              due.standingAt(atMs) == Standing.FAILED ? OpenList.OWED : OpenList.CANCELLED,
              amountMinor);
    }

    private NavigableSet<Linked> those(Standing standing) {
      return Objects.requireNonNull(byStanding.get(standing));
    }
  }

  /** What has made up a payment, or may have. */
  private Taken paidFor(Linked payment, long atMs) {
    return makeUpsOf(payment).at(atMs).plus(straysOf(payment).at(atMs));
  }

  private static Taken inCurrencyOf(Linked item, Linked payment, Taken madeUp) {
    return payment.hasCurrencyOf(item)
        ? madeUp
        : madeUp.atUnknownRate(item.decision().amountMinor());
  }

  private MakeUps makeUpsOf(Linked payment) {
    return makeUps.computeIfAbsent(
        payment,
        _ -> MakeUps.naming(payment, paymentsOf(lineOf(payment)).getOrDefault(payment, List.of())));
  }

  /** The payments that name a try before this one, and so may have been meant for it. */
  private MakeUps straysOf(Linked payment) {
    Line line = lineOf(payment);
    return strays.computeIfAbsent(
        payment,
        _ ->
            MakeUps.namingEarlierTries(
                payment,
                paymentsOf(line).entrySet().stream()
                    .filter(named -> line.depthOf(named.getKey()) < line.depthOf(payment))
                    .flatMap(named -> named.getValue().stream())
                    .toList()));
  }

  /** By each try that has lost anything, the payments that name it and are no tries themselves. */
  private Map<Linked, List<Linked>> paymentsOf(Line line) {
    return paymentsOfLines.computeIfAbsent(
        line,
        _ -> {
          Map<Linked, List<Linked>> byTry = new LinkedHashMap<>();
          for (Linked named : line.tries().stream().filter(OpenRule::hasEverLost).toList()) {
            List<Linked> payments =
                followers.apply(named).stream()
                    .filter(each -> each.decision().kind() == Kind.PAY)
                    .filter(each -> !line.tries().contains(each))
                    .toList();
            if (!payments.isEmpty()) {
              byTry.put(named, payments);
            }
          }
          return byTry;
        });
  }

  private Line lineOf(Linked member) {
    Line line = lines.get(member);
    if (line == null) {
      line = new Line(member, known);
      for (Linked each : line.tries()) {
        lines.put(each, line);
      }
    }
    return line;
  }

  private Optional<Linked> namedBy(Linked follower) {
    return follower.decision().ref().map(known).filter(Linked::isSeen);
  }

  private Optional<Linked> holdOf(Linked taker) {
    return namedBy(taker).filter(named -> named.decision().kind() == Kind.HOLD);
  }

  private static boolean hasEverLost(Linked item) {
    return item.decision().kind().paysWorker()
        && item.history.stream().anyMatch(Standing::hasLostAny);
  }

  private static void add(List<Step> steps, Step step) {
    if (!step.equals((steps.isEmpty() ? Step.closed(0) : steps.getLast()).from(step.atMs()))) {
      steps.add(step);
    }
  }
}
