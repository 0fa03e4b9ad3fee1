package org.tallyway.log.refs;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.OlderSlots;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.Errand;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Excess;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;

/**
 * Reviews the decisions whose final outcome has changed, and those that name another and have just
 * ended. Others may have been executed on an outcome that no longer holds, in any lane. So the
 * listing of all that are linked to them is worked out afresh. A review ends only once a round
 * finds nothing to change, so a new leader takes it up, and a stale finding is put right.
 */
public final class OverturnedOutcomes implements Errand {
  private static final int AT_ONCE = 256;

  /**
   * @param isNamed whether another decision may depend on its outcome
   * @param isOlder whether an older release logged it
   * @param decision only its outline if it is lost, and empty if there is none
   */
  private record Due(
      Change standing,
      boolean isNamed,
      boolean isOlder,
      boolean isLost,
      Optional<Decision> decision) {
    boolean standsAlone() {
      return decision.map(own -> !isNamed && !own.follows()).orElse(isLost);
    }
  }

  private record Lot(List<Due> all, OptionalLong next) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final Notes notes;
  private final Questions questions;
  private final FollowerRecall recall;

  /** Where each line goes on. Used by one step at a time. */
  private final Map<StoredBook.Review, Long> nextSlots = new EnumMap<>(StoredBook.Review.class);

  /** A new leader reviews once what is listed, which an older release may have left there. */
  private OptionalLong nextListed = OptionalLong.of(0);

  private boolean listedHadTurn;
  private boolean olderAreMarked;
  private boolean searchHadTurn;
  private boolean olderAreSearched;
  private final FollowersAtBanks leftAtBanks;

  public OverturnedOutcomes(PayoutWorld world, Lane lane, Notes notes, RefLookUp refs) {
    this.world = world;
    this.lane = lane;
    this.notes = notes;
    questions = refs.questions();
    recall = new FollowerRecall(world, refs);
    leftAtBanks = new FollowersAtBanks(world, lane, notes);
  }

  @Override
  public CompletableFuture<Step> step() {
    if (!olderAreMarked) {
      return markOlder();
    }
    searchHadTurn = !leftAtBanks.areMarked() && !searchHadTurn;
    if (searchHadTurn) {
      return olderAreSearched ? leftAtBanks.markNext() : searchOlder();
    }
    listedHadTurn = nextListed.isPresent() && !listedHadTurn;
    return listedHadTurn ? reviewListed(nextListed.getAsLong()) : reviewMarked();
  }

  private CompletableFuture<Step> markOlder() {
    return lane.consult(
            book -> OlderSlots.isMarked(book.written()),
            (store, marked) ->
                marked
                    ? CompletableFuture.completedFuture(true)
                    : notes.submit(new Command.MarkOlder(store.archive().nextSlot())),
            world.loop())
        .thenCompose(marking -> marking.orElse(CompletableFuture.completedFuture(false)))
        .thenApplyAsync(
            marked -> {
              olderAreMarked = marked;
              return new Step(marked, true);
            },
            world.loop());
  }

  /** Has the book mark the next payments that came back under an older release. */
  private CompletableFuture<Step> searchOlder() {
    return lane.readBook(book -> book.olderReturns(AT_ONCE), (_, found) -> found, world.readers())
        .thenComposeAsync(
            found ->
                found.map(this::markForReview).orElse(CompletableFuture.completedFuture(false)),
            world.loop())
        .thenApply(entered -> new Step(entered, true));
  }

  private CompletableFuture<Boolean> markForReview(StoredBook.Found found) {
    List<Long> slots = found.items().stream().map(Tracked::slot).toList();
    olderAreSearched = slots.isEmpty() && found.next().isEmpty();
    return olderAreSearched
        ? CompletableFuture.completedFuture(false)
        : notes.submit(
            new Command.ReviewOlder(slots, found.next().orElseGet(() -> slots.getLast() + 1)));
  }

  private CompletableFuture<Step> reviewListed(long from) {
    return read(
            book -> book.needingPerson(from, each -> each.outcome().isCarriedOut(), AT_ONCE), from)
        .thenCompose(
            lot ->
                review(lot.all())
                    .thenApplyAsync(
                        ended -> {
                          nextListed = ended.size() == lot.all().size() ? lot.next() : nextListed;
                          return new Step(false, true);
                        },
                        world.loop()));
  }

  /** Some of each line, so that a payday's routine reviews keep no changed outcome waiting. */
  private StoredBook.Found nextMarked(StoredBook book) {
    Map<Long, Tracked> due = new TreeMap<>();
    OptionalLong more = OptionalLong.empty();
    for (StoredBook.Review line : StoredBook.Review.values()) {
      StoredBook.Found found = book.dueFor(line, nextSlots.getOrDefault(line, 0L), AT_ONCE);
      found.items().forEach(each -> due.put(each.slot(), each));
      nextSlots.put(line, found.next().orElse(0));
      more = more.isPresent() ? more : found.next();
    }
    return new StoredBook.Found(List.copyOf(due.values()), more);
  }

  private CompletableFuture<Step> reviewMarked() {
    return read(this::nextMarked, 0)
        .thenComposeAsync(
            lot ->
                review(lot.all())
                    .thenCompose(
                        ended ->
                            ended.isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : notes.submit(new Command.EndReviews(ended)))
                    .thenApply(
                        entered ->
                            new Step(entered, lot.next().isPresent() || !leftAtBanks.areMarked())),
            world.loop());
  }

  private CompletableFuture<Lot> read(
      Function<StoredBook, StoredBook.Found> search, long ifUnread) {
    return lane.consult(
            book -> {
              StoredBook stored = book.written();
              StoredBook.Found found = search.apply(stored);
              return new Lot(
                  found.items().stream().map(each -> due(stored, each)).toList(), found.next());
            },
            this::open,
            world.readers())
        .thenApply(lot -> lot.orElse(new Lot(List.of(), OptionalLong.of(ifUnread))));
  }

  /** Older releases reserved nothing, so their followers are searched for once money is back. */
  private static Due due(StoredBook book, Tracked own) {
    boolean cameBack =
        own.outcome() == PaymentOutcome.RETURNED || own.remarks().returnedMinor() > 0;
    return new Due(
        new Change(own.slot(), own.outcome(), own.remarks()),
        book.hasReservations(own.slot()) || (cameBack && own.slot() < book.reservingFrom()),
        own.slot() < OlderSlots.end(book),
        false,
        Optional.empty());
  }

  private Lot open(LaneStore store, Lot lot) {
    var receipts = new StoredReceipts(store, world.operator());
    return new Lot(
        NotFetched.each(
            lot.all(),
            each ->
                new Due(
                    each.standing(),
                    each.isNamed(),
                    each.isOlder(),
                    receipts.isGivenUp(each.standing().slot()),
                    receipts.body(each.standing().slot()).map(KeyedBody::decrypt))),
        lot.next());
  }

  /** Gives those for which nothing is left to do. It never fails. */
  private CompletableFuture<List<Change>> review(List<Due> all) {
    if (all.stream().noneMatch(Due::isLost)) {
      return reviewRelatives(all);
    }
    return Questions.all(all.stream().map(this::listIfLost).toList())
        .thenCompose(each -> reviewRelatives(each.stream().flatMap(Optional::stream).toList()));
  }

  /** The log cannot be sure of all that rests on a lost decision. Empty until that is listed. */
  private CompletableFuture<Optional<Due>> listIfLost(Due due) {
    if (!due.isLost()) {
      return CompletableFuture.completedFuture(Optional.of(due));
    }
    long slot = due.standing().slot();
    var finding = new ListingDesk.Finding(slot, Excess.UNKNOWN, 0);
    return ListingDesk.tell(questions, lane.number(), List.of(finding))
        .thenCombine(
            LostRefs.outlineOf(questions, new SlotId(lane.number(), slot)),
            (listed, outline) ->
                Optional.of(new Due(due.standing(), due.isNamed(), due.isOlder(), true, outline))
                    .filter(_ -> listed))
        .exceptionally(_ -> Optional.empty());
  }

  private CompletableFuture<List<Change>> reviewRelatives(List<Due> all) {
    List<String> linked =
        all.stream()
            .filter(each -> !each.standsAlone())
            .flatMap(each -> each.decision().stream())
            .map(Decision::id)
            .toList();
    return Relatives.of(questions, linked)
        .thenComposeAsync(
            relatives -> relist(linked, relatives, all.stream().anyMatch(Due::isOlder)),
            world.readers())
        .exceptionally(_ -> Set.of())
        .thenApply(
            inStep ->
                all.stream()
                    .filter(
                        each ->
                            each.standsAlone()
                                || each.decision()
                                    .map(Decision::id)
                                    .filter(inStep::contains)
                                    .isPresent())
                    .map(Due::standing)
                    .toList());
  }

  /** Gives the ids whose reservations and listings were right already. */
  private CompletableFuture<Set<String>> relist(
      List<String> ids, Relatives relatives, boolean anyOlder) {
    Set<String> known = new TreeSet<>();
    for (String id : ids) {
      if (!known.contains(id)) {
        relatives.around(id).ifPresent(known::addAll);
      }
    }
    List<Reserving.Need> unreserved = relatives.unreserved(known);
    if (!unreserved.isEmpty()) {
      return Reserving.restore(questions, unreserved).thenApply(_ -> Set.of());
    }
    return recall
        .takeBackMisfits(relatives)
        .thenComposeAsync(
            unsettled -> {
              Set<String> settled = new TreeSet<>(known);
              unsettled.forEach(id -> relatives.around(id).ifPresent(settled::removeAll));
              return list(known, relatives, anyOlder)
                  .thenApply(inStep -> inStep ? settled : Set.<String>of());
            },
            world.readers());
  }

  /** Says whether all listings were right already. */
  private CompletableFuture<Boolean> list(
      Set<String> known, Relatives relatives, boolean anyOlder) {
    return relatives
        .findings(known, anyOlder)
        .thenCompose(
            byLane ->
                Questions.all(
                    byLane.entrySet().stream()
                        .map(own -> ListingDesk.tell(questions, own.getKey(), own.getValue()))
                        .toList()))
        .thenApply(inStep -> !inStep.contains(false));
  }
}
