package org.tallyway.log.ref;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.spend.OutcomeRule;

/**
 * Decisions that are linked by {@code ref} or {@code replaces}, as they stand now. It puts each sum
 * that was moved too much down to one of them.
 */
public final class Family {
  private final Map<String, Named.Logged> members = new TreeMap<>();
  private final Function<String, Optional<Named.Logged>> named;
  private final Function<String, List<ReservedPart>> reserved;
  private final Function<String, Past> pasts;
  private final Chain chain;

  /** By source, its executed takers. */
  private final Map<String, List<Named.Logged>> takers = new HashMap<>();

  private final Map<String, Long> beyond = new HashMap<>();

  /** By each member, those that it stands in for and those that stand in for it. */
  private final Map<String, List<Named.Logged>> earlier = new HashMap<>();

  private final Map<String, List<Named.Logged>> later = new HashMap<>();

  /**
   * @param named the member that an id leads to, in whichever Unicode form
   * @param reserved the parts of a member, in the order of their reservation
   * @param pasts what each member's lane knows of it
   */
  public Family(
      Collection<Named.Logged> all,
      Function<String, Optional<Named.Logged>> named,
      Function<String, List<ReservedPart>> reserved,
      Function<String, Past> pasts) {
    this.pasts = pasts;
    this.named = named;
    this.reserved = reserved;
    chain = new Chain(id -> named.apply(id).map(Named.Logged::decision));
    all.forEach(member -> members.put(idOf(member), member));
    members.values().forEach(this::link);
    // What a claw-back must give back of a release, it no longer takes of the payment above.
    members.values().stream()
        .filter(member -> takers.containsKey(idOf(member)))
        .sorted(Comparator.comparingInt(source -> -lineOf(source, Link.REF).size()))
        .forEach(this::share);
  }

  /** For a member that was executed. */
  public Excess excessOf(Named.Logged member) {
    String id = idOf(member);
    List<Named.Logged> successors = later.getOrDefault(id, List.of());
    List<Named.Logged> paidToo =
        othersInLine(member).filter(other -> other.outcome().isCarriedOut()).toList();
    return new Excess(
        beyond.getOrDefault(id, 0L),
        sum(
            sourcesOf(member).stream()
                .mapToLong(
                    source ->
                        source.decision().amountMinor()
                            - kept(source)
                            + backOfDoubles(member, source))),
        paidToo.stream().map(Family::idOf).toList(),
        paidToo.isEmpty()
            ? 0
            : sum(Stream.concat(Stream.of(member), paidToo.stream()).mapToLong(Family::kept)),
        successors.stream().anyMatch(other -> !OutcomeRule.hasEnded(other.outcome())));
  }

  private void link(Named.Logged member) {
    earlier.put(idOf(member), lineOf(member, Link.REPLACES));
    for (Named.Logged first : lineOf(member, Link.REPLACES)) {
      later.computeIfAbsent(idOf(first), _ -> new ArrayList<>()).add(member);
    }
    if (member.outcome().isCarriedOut()) {
      for (Named.Logged source : sourcesOf(member)) {
        takers.computeIfAbsent(idOf(source), _ -> new ArrayList<>()).add(member);
      }
    }
  }

  /** Holds and the other takers each have the whole source, until some of it has come back. */
  private void share(Named.Logged source) {
    if (kept(source) < source.decision().amountMinor()) {
      share(source, _ -> true);
    } else {
      share(source, taker -> !isHold(taker));
      share(source, Family::isHold);
    }
    for (Named.Logged taker : takersOf(source).reversed()) {
      long lost = backOfDoubles(taker, source);
      if (lost > 0) {
        long taken =
            sum(
                takersOf(source).stream()
                    .filter(each -> !isHold(each))
                    .mapToLong(each -> stillTakenBy(each, source)));
        beyond.merge(
            idOf(taker),
            Math.clamp(taken - (kept(source) - lost), 0, stillTakenBy(taker, source)),
            Long::sum);
      }
    }
  }

  /** Holds reserve nothing, so they come last. */
  private void share(Named.Logged source, Predicate<Named.Logged> among) {
    Map<String, Integer> places = new HashMap<>();
    reserved.apply(idOf(source)).stream()
        .filter(
            part -> part.minor() > 0 || named.apply(part.id()).filter(Family::isHold).isPresent())
        .forEach(part -> places.put(part.id(), places.size()));
    List<Named.Logged> inOrder =
        takersOf(source).stream()
            .filter(among)
            .sorted(
                Comparator.comparing(Family::isHold)
                    .thenComparing(taker -> places.getOrDefault(idOf(taker), Integer.MAX_VALUE)))
            .toList();
    long over =
        inOrder.stream()
            .mapToLong(taker -> stillTakenBy(taker, source))
            .reduce(-kept(source), (sum, more) -> Math.min(sum + more, Long.MAX_VALUE / 2));
    // What a person has settled stays where it was, or it would be asked for again.
    for (boolean onlySettled : List.of(true, false)) {
      for (Named.Logged taker : inOrder.reversed()) {
        long most =
            onlySettled
                ? pastOf(taker).settledMinor() - beyond.getOrDefault(idOf(taker), 0L)
                : over;
        long own = Math.clamp(Math.min(most, over), 0, stillTakenBy(taker, source));
        beyond.merge(idOf(taker), own, Long::sum);
        over -= own;
      }
    }
  }

  private long stillTakenBy(Named.Logged taker, Named.Logged source) {
    return Math.max(0, takenBy(taker, source) - beyond.getOrDefault(idOf(taker), 0L));
  }

  /** What was released or clawed back of a hold is no longer the hold's to give back. */
  private long takenBy(Named.Logged taker, Named.Logged source) {
    if (isHold(taker)) {
      return takersOf(taker).stream()
          .filter(next -> !isHold(next))
          .mapToLong(next -> takenBy(next, taker))
          .reduce(kept(taker), (held, ended) -> Math.max(0, held - ended));
    }
    return taker.decision().currency().equals(source.decision().currency())
        ? kept(taker)
        : chain.takenBy(taker.decision(), Link.REF, source.decision());
  }

  private List<Named.Logged> takersOf(Named.Logged source) {
    return takers.getOrDefault(idOf(source), List.of());
  }

  private List<Named.Logged> sourcesOf(Named.Logged member) {
    return chain.sourcesOf(member.decision()).stream()
        .map(named)
        .flatMap(Optional::stream)
        .toList();
  }

  /** The member that it names in this way, the one that that names, and so on. */
  private List<Named.Logged> lineOf(Named.Logged member, Link link) {
    Set<Named.Logged> line = new LinkedHashSet<>();
    Optional<Named.Logged> next = Optional.of(member);
    while (next.filter(line::add).isPresent()) {
      next = next.map(each -> link.in(each.decision())).flatMap(named);
    }
    return line.stream().skip(1).toList();
  }

  /** Whether the order of past events may give some member an excess. */
  public boolean mayHaveTakenBackADouble() {
    return members.values().stream()
        .anyMatch(
            source -> !takersOf(source).isEmpty() && othersInLine(source).findAny().isPresent());
  }

  /** A claw-back of a double payment counted on the worker's keeping the others. This came back. */
  private long backOfDoubles(Named.Logged taker, Named.Logged source) {
    return sum(
        othersInLine(source)
            .filter(other -> countedOn(other, taker, source))
            .mapToLong(other -> other.decision().amountMinor() - kept(other)));
  }

  /** Whether both stood paid when the taker was executed, and the other has changed since. */
  private boolean countedOn(Named.Logged other, Named.Logged taker, Named.Logged source) {
    long takenAtMs = pastOf(taker).executedAtMs();
    Past past = pastOf(other);
    return taker.decision().kind() == Kind.CLAWBACK
        && source.decision().kind().paysWorker()
        && past.executedAtMs() > 0
        && Math.max(past.stoodFromMs(), pastOf(source).stoodFromMs()) <= takenAtMs
        && takenAtMs <= past.changedAtMs();
  }

  private Stream<Named.Logged> othersInLine(Named.Logged member) {
    return Stream.of(earlier, later)
        .flatMap(line -> line.getOrDefault(idOf(member), List.of()).stream());
  }

  private Past pastOf(Named.Logged member) {
    return pasts.apply(idOf(member));
  }

  /** The part of its amount that has neither failed nor come back. */
  private static long kept(Named.Logged member) {
    return OutcomeRule.hasEnded(member.outcome()) && !member.outcome().isCarriedOut()
        ? 0
        : Link.REF.limitOf(member.decision(), member.returnedMinor());
  }

  /** It stops at the largest number that can be stored. */
  private static long sum(LongStream amounts) {
    return amounts.reduce(0, (sum, more) -> Math.min(sum + more, Decoder.MAX_NUMBER));
  }

  private static boolean isHold(Named.Logged member) {
    return member.decision().kind() == Kind.HOLD;
  }

  private static String idOf(Named.Logged member) {
    return member.decision().id();
  }
}
