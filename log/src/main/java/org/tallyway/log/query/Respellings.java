package org.tallyway.log.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.client.payout.IdMarks;
import org.tallyway.client.payout.IdTwins;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.query.HeldNames.Held;
import org.tallyway.log.query.HeldNames.State;

/**
 * The one place that says whether a new id is another spelling of one that the log holds. It tries
 * the id's {@link IdTwins} and asks for its {@link IdMarks}, and answers for each id by itself. Any
 * thread may ask. A future fails as those of {@link Questions} do.
 *
 * @param workers spell the ids out, which is too long a job for a loop
 */
public record Respellings(HeldNames names, UnmarkedEntries accounts, Executor workers) {
  private static final Set<State> TAKEN = EnumSet.of(State.LOGGED, State.BARRED);

  private static final Set<State> LOGGED = EnumSet.of(State.LOGGED);

  /** Bounds the memory of a long list, since one id can lead to thousands of names. */
  private static final int IDS_AT_ONCE = 250;

  /** What would show that an id is respelt. */
  private record Signs(String id, List<String> twins, List<String> marks) {}

  /** For a table's rows, which must not be paid beside a decision or a bar. */
  public CompletableFuture<Respelt> amongRows(List<Spelling> rows) {
    return inPages(
        rows, some -> search(some.stream().map(Respellings::signsOf).toList(), TAKEN, some));
  }

  /** For ids that are about to be barred, which would not stop a decision in another spelling. */
  CompletableFuture<Respelt> amongCancelled(List<String> ids) {
    return inPages(
        ids, some -> search(some.stream().map(Respellings::signsOf).toList(), LOGGED, List.of()));
  }

  private <T> CompletableFuture<Respelt> inPages(
      List<T> items, Function<List<T>, CompletableFuture<Respelt>> search) {
    return EveryLane.inPages(
            items, IDS_AT_ONCE, some -> completedFuture(some).thenComposeAsync(search, workers))
        .thenApply(Respelt::all);
  }

  private static Signs signsOf(Spelling row) {
    return new Signs(
        row.id(),
        IdTwins.of(row.id()).toList(),
        IdMarks.soughtByRow(row.id(), row.worker(), row.payee().map(Spelling.Payee::account)));
  }

  private static Signs signsOf(String id) {
    return new Signs(id, IdTwins.of(id).toList(), IdMarks.soughtByCancellation(id));
  }

  private CompletableFuture<Respelt> search(
      List<Signs> all, Set<State> counting, List<Spelling> rows) {
    return names
        .among(
            all.stream()
                .flatMap(its -> Stream.concat(Stream.of(its.id), its.twins.stream()))
                .toList(),
            all.stream().flatMap(its -> its.marks.stream()).toList())
        .thenComposeAsync(
            held -> {
              // An id that is held just as it is written keeps what it has.
              List<Signs> fresh =
                  all.stream().filter(its -> !counting.contains(held.of(its.id))).toList();
              Respelt marked = judge(fresh, held, counting);
              Set<String> open = new HashSet<>();
              fresh.stream().map(Signs::id).filter(marked::clears).forEach(open::add);
              if (open.isEmpty() || held.unmarked().values().stream().noneMatch(Unmarked::hasAny)) {
                return completedFuture(marked);
              }
              List<Spelling> openRows =
                  rows.stream().filter(row -> open.contains(row.id())).toList();
              return Questions.all(
                      List.of(
                          completedFuture(marked),
                          guess(
                              fresh.stream().map(Signs::id).filter(open::contains).toList(),
                              openRows,
                              counting),
                          rows.isEmpty()
                              ? completedFuture(untilMarked(open, held))
                              : accounts.respeltAmong(openRows, held.unmarked())))
                  .thenApply(Respelt::all);
            },
            workers);
  }

  /** A cancellation names no account whose entries could be read, so it waits for the marks. */
  private static Respelt untilMarked(Set<String> ids, Held held) {
    return held.unmarked().values().stream().anyMatch(lane -> lane.below() > 0)
        ? new Respelt(Set.of(), Map.of(), ids)
        : Respelt.NONE;
  }

  /** See {@link OldSpellings}. */
  private CompletableFuture<Respelt> guess(
      List<String> ids, List<Spelling> rows, Set<State> counting) {
    List<Signs> guesses =
        ids.stream().map(id -> new Signs(id, OldSpellings.guessedFrom(id), List.of())).toList();
    List<OldSpellings.Kept> kept = rows.stream().map(OldSpellings.Kept::of).toList();
    return names
        .among(
            Stream.concat(
                    guesses.stream().flatMap(its -> its.twins.stream()),
                    kept.stream().flatMap(OldSpellings.Kept::bars))
                .toList(),
            List.of())
        .thenApplyAsync(
            held -> {
              Stream<Signs> keptOtherwise =
                  kept.stream()
                      .filter(its -> held.of(its.own()) != State.BARRED)
                      .map(its -> new Signs(its.id(), List.of(), its.shared()));
              return judge(Stream.concat(guesses.stream(), keptOtherwise).toList(), held, counting);
            },
            workers);
  }

  private static Respelt judge(List<Signs> all, Held held, Set<State> counting) {
    Set<String> found = new HashSet<>();
    Map<String, String> heldAs = new HashMap<>();
    Set<String> unchecked = new HashSet<>();
    for (Signs its : all) {
      List<String> twins =
          its.twins.stream().filter(each -> counting.contains(held.of(each))).toList();
      boolean marked = its.marks.stream().map(held::of).anyMatch(TAKEN::contains);
      // A caller may clear a row by the id that is named, so that must be all there is against it.
      if (twins.size() == 1 && !marked) {
        heldAs.put(its.id, twins.getFirst());
      }
      if (!twins.isEmpty() || marked) {
        found.add(its.id);
      } else if (Stream.concat(its.twins.stream(), its.marks.stream())
          .anyMatch(name -> held.of(name) == State.UNKNOWN)) {
        unchecked.add(its.id);
      }
    }
    return new Respelt(found, heldAs, unchecked);
  }
}
