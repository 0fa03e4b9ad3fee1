package org.tallyway.log.refs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.DatedChange;
import org.tallyway.log.book.Note;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.ref.ReservationOrder;
import org.tallyway.log.ref.Reservations;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;

/**
 * What stands in for the log's own judgement of decisions that name others, where an entry was
 * written off: the reservations, which outlive it, and a person's word.
 */
public record LostRefs(PayoutWorld world, Lane lane, Questions questions) {
  /** As {@link Reserving#parts}, where any of the decisions may be lost. */
  static CompletableFuture<Map<String, Reservations>> reservations(
      Questions questions, List<Payout> named, Link link) {
    Map<Boolean, List<Payout>> byLoss =
        named.stream()
            .distinct()
            .collect(Collectors.partitioningBy(each -> each.receipt().isEmpty()));
    List<Payout> lost = byLoss.getOrDefault(true, List.of());
    return Reserving.parts(questions, byLoss.getOrDefault(false, List.of()), link)
        .thenCombine(
            Questions.all(
                lost.stream()
                    .map(each -> ofLost(questions, slotOf(each), link, List.of()))
                    .toList()),
            (ofOpened, ofLost) -> {
              var all = new HashMap<>(ofOpened);
              IntStream.range(0, lost.size())
                  .forEach(i -> all.put(lost.get(i).id(), ofLost.get(i)));
              return all;
            });
  }

  /** What its reservations have kept of a lost decision. It fails as {@link Questions} does. */
  static CompletableFuture<Optional<Decision>> outlineOf(Questions questions, SlotId lost) {
    return Questions.all(
            Stream.of(Link.values()).map(link -> ofLost(questions, lost, link, List.of())).toList())
        .thenApply(all -> all.stream().flatMap(each -> each.outline().stream()).findFirst());
  }

  /** Changes the verdict of each that replaces a lost payout which another has replaced. */
  static CompletableFuture<?> refuseSecondSuccessors(
      Questions questions, List<Decision> followers, FoundIds found, List<RefVerdict> verdicts) {
    CompletableFuture<?> done = completedFuture(true);
    for (int i = 0; i < followers.size(); i++) {
      int place = i;
      Optional<SlotId> lost = lostOneIn(followers.get(place), Link.REPLACES, found);
      if (lost.isPresent() && verdicts.get(place).equals(RefVerdict.Wait.BESIDE_LOSS)) {
        done =
            done.thenCompose(
                    _ -> asOnlySuccessor(questions, followers.get(place), lost.get(), false))
                .exceptionally(_ -> Reserving.UNHEARD)
                .thenAccept(verdict -> verdicts.set(place, verdict));
      }
    }
    return done;
  }

  /** A lost hold, as far as its place among its payment's reservations shows it. */
  static Decision holdOf(ReservedPart place, Decision payment) {
    return new Decision(
        place.id(),
        payment.worker(),
        Kind.HOLD,
        place.heldMinor(),
        payment.currency(),
        payment.bank(),
        payment.account(),
        null,
        null,
        payment.id());
  }

  public static Note asLost(Note listing) {
    return new Note(
        listing.slot(), listing.outcome(), listing.next(), Remarks.waiting(WaitReason.ENTRY_LOST));
  }

  /** When a person last resumed a decision that was listed for a loss, if ever. */
  static Optional<Long> resumedAtMs(List<DatedChange> events) {
    return IntStream.range(1, events.size())
        .filter(
            i -> {
              Change listed = events.get(i - 1).change();
              return listed.remarks().reason().equals(Optional.of(WaitReason.ENTRY_LOST))
                  && events
                      .get(i)
                      .change()
                      .equals(
                          new Change(
                              listed.slot(),
                              listed.outcome(),
                              listed.remarks().with(Optional.empty())));
            })
        .mapToObj(i -> events.get(i).utcMs())
        .max(Comparator.naturalOrder());
  }

  /**
   * The verdicts, where each payout that waits only for a loss may go if a person has resumed it
   * from that very listing. It never fails.
   */
  public CompletableFuture<List<RefVerdict>> withPersonsWords(
      List<Long> theirSlots, List<Decision> followers, RefLookUp.Verdicts verdicts) {
    List<Long> slots =
        IntStream.range(0, followers.size())
            .filter(i -> verdicts.each().get(i).equals(RefVerdict.Wait.BESIDE_LOSS))
            .mapToObj(theirSlots::get)
            .toList();
    if (slots.isEmpty()) {
      return completedFuture(verdicts.each());
    }
    FoundIds found = verdicts.found().orElse(FoundIds.NONE);
    return lane.readBook(book -> book.changesOf(slots), (_, events) -> events, world.readers())
        .thenCompose(
            events ->
                Questions.all(
                    IntStream.range(0, followers.size())
                        .mapToObj(
                            i ->
                                withWord(
                                    theirSlots.get(i),
                                    followers.get(i),
                                    verdicts.each().get(i),
                                    events,
                                    found))
                        .toList()));
  }

  private CompletableFuture<RefVerdict> withWord(
      long slot,
      Decision follower,
      RefVerdict verdict,
      Optional<Map<Long, List<DatedChange>>> events,
      FoundIds found) {
    if (!verdict.equals(RefVerdict.Wait.BESIDE_LOSS)) {
      return completedFuture(verdict);
    } else if (events.isEmpty()) {
      return completedFuture(Reserving.UNHEARD);
    } else if (resumedAtMs(events.get().getOrDefault(slot, List.of())).isEmpty()) {
      return completedFuture(verdict);
    }

    return lostOneIn(follower, Link.REPLACES, found)
        .map(lost -> asOnlySuccessor(questions, follower, lost, true))
        .orElse(completedFuture(new RefVerdict.Go()))
        .thenCompose(
            alone ->
                alone instanceof RefVerdict.Go ? takePart(follower, found) : completedFuture(alone))
        .exceptionally(_ -> Reserving.UNHEARD);
  }

  /** A lost payout's reservations still show its successor, so no person's word can add another. */
  private static CompletableFuture<RefVerdict> asOnlySuccessor(
      Questions questions, Decision successor, SlotId lost, boolean isResumed) {
    return ofLost(questions, lost, Link.REPLACES, List.of())
        .thenCompose(
            held -> {
              List<String> others = idsIn(held).filter(id -> !id.equals(successor.id())).toList();
              return questions
                  .search()
                  .exactly(others)
                  .thenCompose(
                      found ->
                          others.stream()
                              .filter(id -> isRival(id, successor, found))
                              .findFirst()
                              .map(id -> completedFuture(Reserving.alreadyReplacedBy(id)))
                              .orElseGet(
                                  () ->
                                      isResumed
                                          ? succeed(questions, successor, lost, others)
                                          : completedFuture(RefVerdict.Wait.BESIDE_LOSS)));
            });
  }

  /** An id that was never logged, or that another decision has won, replaces nothing. */
  private static boolean isRival(String id, Decision successor, FoundIds found) {
    Payout logged = found.payouts().get(id);
    return logged != null
        && logged
            .decision()
            .map(rival -> replacedBy(rival).equals(replacedBy(successor)))
            .orElse(true);
  }

  private static Optional<String> replacedBy(Decision successor) {
    return Optional.ofNullable(Link.REPLACES.in(successor)).map(IdForms::composed);
  }

  /** Of two that ask at once, the lane gives the place to one. */
  private static CompletableFuture<RefVerdict> succeed(
      Questions questions, Decision successor, SlotId lost, List<String> strangers) {
    var order =
        new ReservationOrder(
            lost.slot(),
            Link.REPLACES,
            Optional.empty(),
            1,
            Optional.empty(),
            strangers,
            List.of(),
            List.of(new ReservedPart(successor.id(), 1)));
    return give(questions, lost.lane(), order)
        .thenApply(
            held ->
                idsIn(held).anyMatch(successor.id()::equals)
                    ? new RefVerdict.Go()
                    : Reserving.CONTESTED);
  }

  private static Stream<String> idsIn(Reservations held) {
    return held.parts().stream().map(ReservedPart::id);
  }

  /** A lost decision's reservations must name all that follow it, or later reviews would err. */
  private CompletableFuture<RefVerdict> takePart(Decision follower, FoundIds found) {
    Optional<Payout> lost =
        Optional.ofNullable(follower.ref()).filter(found::isLost).map(found.payouts()::get);
    if (lost.isEmpty()) {
      return completedFuture(new RefVerdict.Go());
    }
    SlotId slot = slotOf(lost.get());
    return ofLost(questions, slot, Link.REF, List.of())
        .thenCompose(
            held ->
                questions
                    .search()
                    .exactly(idsIn(held).filter(id -> !id.equals(follower.id())).toList())
                    .thenApply(rivals -> new LostShare(follower, lost.get(), held, rivals)))
        .thenCompose(
            share -> give(questions, slot.lane(), share.order()).thenApply(share::verdict));
  }

  private static Optional<SlotId> lostOneIn(Decision follower, Link link, FoundIds found) {
    return Optional.ofNullable(link.in(follower))
        .filter(found::isLost)
        .map(found.payouts()::get)
        .map(LostRefs::slotOf);
  }

  private static SlotId slotOf(Payout payout) {
    return new SlotId(payout.lane(), payout.slot());
  }

  private static CompletableFuture<Reservations> ofLost(
      Questions questions, SlotId lost, Link link, List<ReservedPart> added) {
    var order =
        new ReservationOrder(
            lost.slot(), link, Optional.empty(), 0, Optional.empty(), List.of(), added, List.of());
    return give(questions, lost.lane(), order);
  }

  private static CompletableFuture<Reservations> give(
      Questions questions, int lane, ReservationOrder order) {
    return questions
        .ask(lane, ReservationDesk.RESERVE, out -> out.list(List.of(order)))
        .thenApply(ReservationDesk.Standing::read)
        .thenApply(standing -> standing.each().getFirst().orElseThrow(Questions::noLeader));
  }
}
