package org.tallyway.records;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.OpenList;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.records.Linked.Step;

/**
 * How much of a decision is owed or held at each moment, as docs/owed.md has it. A moment's answer
 * rests only on rows up to that moment, so it is the same in whichever order the lanes are read.
 *
 * @param known gives an unseen one for an id of which nothing is known
 * @param followers those whose {@code ref} names one
 */
record OpenRule(Function<IdKey, Linked> known, Function<Linked, List<Linked>> followers) {
  /** What followers have settled of an item, and have on its way. */
  private record Taken(BigInteger settled, BigInteger underWay) {
    static final Taken NONE = new Taken(BigInteger.ZERO, BigInteger.ZERO);

    Taken plus(Taken more) {
      return new Taken(settled.add(more.settled), underWay.add(more.underWay));
    }

    Taken negated() {
      return new Taken(settled.negate(), underWay.negate());
    }

    Step from(long atMs, OpenList list, long openMinor, boolean allUnderWay) {
      long rest = openMinor - settled.min(BigInteger.valueOf(openMinor)).longValue();
      long leaving = allUnderWay ? rest : underWay.min(BigInteger.valueOf(rest)).longValue();
      return rest == 0 ? Step.closed(atMs) : new Step(atMs, list, rest, leaving);
    }
  }

  List<Step> stepsOf(Linked item) {
    if (!item.isSeen()) {
      return List.of();
    } else if (item.decision().kind() == Kind.HOLD) {
      return stepsOfHold(item);
    }
    return item.decision().kind().paysWorker()
            && item.history.stream().anyMatch(Standing::hasLostAny)
        ? stepsOfPayment(item)
        : List.of();
  }

  /** Those whose steps may change when this one has a new row, itself among them. */
  Stream<Linked> restingOn(Linked changed) {
    Brief decision = changed.decision();
    return Stream.of(
            lineOf(changed).stream(),
            decision.ref().map(known).stream(),
            decision.kind() == Kind.HOLD
                ? followers.apply(changed).stream()
                : Stream.<Linked>empty())
        .flatMap(some -> some);
  }

  private List<Step> stepsOfHold(Linked hold) {
    var changes = new TreeMap<Long, Taken>();
    for (Linked taker : followers.apply(hold)) {
      if (taker.decision().kind() != Kind.HOLD) {
        addPart(changes, hold, taker, List.of(taker), taker::standingAt);
      }
    }
    return steps(
        changes,
        List.of(hold),
        (atMs, taken) -> {
          DatedOutcome state = hold.stateAt(atMs);
          long held = hold.decision().amountMinor() - state.remarks().returnedMinor();
          return Standing.of(state) == Standing.EXECUTED
              ? taken.from(atMs, OpenList.HOLDS, Math.max(0, held), false)
              : Step.closed(atMs);
        });
  }

  private List<Step> stepsOfPayment(Linked payment) {
    List<Linked> line = lineOf(payment);
    Optional<Linked> hold =
        payment
            .decision()
            .ref()
            .map(known)
            .filter(named -> named.isSeen() && named.decision().kind() == Kind.HOLD);
    return steps(
        madeUp(payment),
        Stream.concat(line.stream(), hold.stream()).toList(),
        (atMs, taken) -> {
          DatedOutcome state = payment.stateAt(atMs);
          if (Standing.of(state) == Standing.EXECUTED) {
            return taken.from(atMs, OpenList.OWED, state.remarks().returnedMinor(), false);
          }
          List<Standing> all = line.stream().map(each -> each.standingAt(atMs)).toList();
          boolean isHeldAgain =
              payment.decision().kind() == Kind.RELEASE
                  || hold.filter(named -> named.standingAt(atMs) == Standing.EXECUTED).isPresent();
          if (isHeldAgain
              || all.contains(Standing.EXECUTED)
              || !lastFailed(line, atMs).equals(Optional.of(payment))) {
            return Step.closed(atMs);
          }
          return taken.from(
              atMs,
              all.contains(Standing.FAILED) ? OpenList.OWED : OpenList.CANCELLED,
              payment.decision().amountMinor(),
              all.contains(Standing.UNDER_WAY));
        });
  }

  /** The one that a reissue must name, and under which the wage is listed. */
  private Optional<Linked> lastFailed(List<Linked> line, long atMs) {
    return line.stream()
        .filter(each -> each.standingAt(atMs).isUnpaidForGood())
        .max(
            Comparator.<Linked>comparingInt(each -> replacedBefore(each, atMs).size())
                .thenComparing(each -> each.standingAt(atMs) == Standing.FAILED)
                .thenComparingLong(each -> each.decision().loggedAtMs())
                .thenComparingInt(each -> each.decision().lane())
                .thenComparingLong(each -> each.decision().slot()));
  }

  /** By the payments that name it, and were logged once some of it had failed. */
  private NavigableMap<Long, Taken> madeUp(Linked payment) {
    long failedAtMs =
        payment.history.stream().filter(Standing::hasLostAny).findFirst().orElseThrow().atMs();
    Map<IdKey, List<Linked>> byFirst = new HashMap<>();
    List<Linked> payments =
        followers.apply(payment).stream()
            .filter(each -> each.decision().kind() == Kind.PAY)
            .filter(each -> each.decision().loggedAtMs() >= failedAtMs)
            .toList();
    Set<Linked> among = Set.copyOf(payments);
    for (Linked each : payments) {
      Linked first =
          replacedBefore(each, Long.MAX_VALUE).stream()
              .takeWhile(among::contains)
              .toList()
              .getLast();
      byFirst.computeIfAbsent(first.key, _ -> new ArrayList<>()).add(each);
    }
    var changes = new TreeMap<Long, Taken>();
    byFirst.forEach(
        (first, tries) ->
            addPart(changes, payment, known.apply(first), tries, atMs -> together(tries, atMs)));
    return changes;
  }

  /** One that failed is owed in its own right, so the payment that it names is rid of that part. */
  private static Standing together(List<Linked> tries, long atMs) {
    List<Standing> all = tries.stream().map(each -> each.standingAt(atMs)).toList();
    if (all.contains(Standing.EXECUTED) || all.contains(Standing.FAILED)) {
      return Standing.EXECUTED;
    }
    return all.contains(Standing.UNDER_WAY) ? Standing.UNDER_WAY : Standing.CANCELLED;
  }

  /** The log knows no rates of exchange, so a part in another currency is the whole. */
  private static void addPart(
      Map<Long, Taken> changes,
      Linked item,
      Linked taker,
      List<Linked> deciding,
      LongFunction<Standing> standing) {
    Linked measure = taker.decision().currency().equals(item.decision().currency()) ? taker : item;
    BigInteger part = BigInteger.valueOf(measure.decision().amountMinor());
    Taken before = Taken.NONE;
    for (long atMs : momentsOf(deciding)) {
      Taken after =
          switch (standing.apply(atMs)) {
            case EXECUTED -> new Taken(part, BigInteger.ZERO);
            case UNDER_WAY -> new Taken(BigInteger.ZERO, part);
            case UNSEEN, FAILED, CANCELLED -> Taken.NONE;
          };
      changes.merge(atMs, after.plus(before.negated()), Taken::plus);
      before = after;
    }
  }

  private interface Judge {
    Step at(long atMs, Taken taken);
  }

  private static List<Step> steps(
      NavigableMap<Long, Taken> changes, List<Linked> deciding, Judge judge) {
    momentsOf(deciding).forEach(atMs -> changes.putIfAbsent(atMs, Taken.NONE));
    List<Step> steps = new ArrayList<>();
    Taken taken = Taken.NONE;
    Step last = Step.closed(0);
    for (Map.Entry<Long, Taken> change : changes.entrySet()) {
      taken = taken.plus(change.getValue());
      Step step = judge.at(change.getKey(), taken);
      if (!step.equals(
          new Step(step.atMs(), last.list(), last.restMinor(), last.underWayMinor()))) {
        steps.add(step);
        last = step;
      }
    }
    return steps;
  }

  private static List<Long> momentsOf(List<Linked> some) {
    return some.stream()
        .flatMap(each -> each.history.stream())
        .map(DatedOutcome::atMs)
        .sorted()
        .toList();
  }

  /** Itself, the one that it replaces, and so on, as far as they were seen by then. */
  private List<Linked> replacedBefore(Linked member, long atMs) {
    Set<Linked> found = new LinkedHashSet<>();
    Optional<Linked> next = Optional.of(member);
    while (next.filter(found::add).isPresent()) {
      next =
          next.flatMap(each -> each.decision().replaces())
              .map(known)
              .filter(each -> each.standingAt(atMs) != Standing.UNSEEN);
    }
    return List.copyOf(found);
  }

  /** All tries at one wage: those that are joined to it by {@code replaces}, either way. */
  private List<Linked> lineOf(Linked member) {
    Set<Linked> found = new LinkedHashSet<>(List.of(member));
    List<Linked> waiting = new ArrayList<>(found);
    while (!waiting.isEmpty()) {
      Linked each = waiting.removeLast();
      Stream.concat(
              each.successors.stream(),
              each.isSeen() ? each.decision().replaces().stream() : Stream.empty())
          .map(known)
          .filter(found::add)
          .forEach(waiting::add);
    }
    return found.stream().filter(Linked::isSeen).toList();
  }
}
