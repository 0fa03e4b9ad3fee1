package org.tallyway.log.payout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Reviews the decisions whose final outcome has changed: a bank paid what it had rejected, money
 * came back, or a return was undone. Others may have been executed on the old outcome, in any lane,
 * and those go to a person. A review ends only once each of them reads as listed, so a new leader
 * takes it up.
 */
final class OverturnedOutcomes implements Errand {
  private static final int AT_ONCE = 64;

  private record Overturned(Change standing, Optional<Decision> decision) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final Notes notes;
  private final RefLookUp refs;
  private long nextSlot;

  OverturnedOutcomes(PayoutWorld world, Lane lane, Notes notes, RefLookUp refs) {
    this.world = world;
    this.lane = lane;
    this.notes = notes;
    this.refs = refs;
  }

  @Override
  public CompletableFuture<Step> step() {
    long from = nextSlot;
    return lane.consult(
            book -> book.written().overturned(from, AT_ONCE), this::open, world.readers())
        .thenComposeAsync(found -> reviewAll(found.orElse(List.of())), world.loop());
  }

  private List<Overturned> open(LaneStore store, List<Tracked> found) {
    var receipts = new StoredReceipts(store, world.operator());
    return NotFetched.each(
        found,
        each ->
            new Overturned(
                new Change(each.slot(), each.outcome(), each.remarks()),
                receipts.body(each.slot()).map(KeyedBody::decrypt)));
  }

  private CompletableFuture<Step> reviewAll(List<Overturned> all) {
    boolean more = all.size() == AT_ONCE;
    nextSlot = more ? all.getLast().standing().slot() + 1 : 0;
    return Questions.all(all.stream().map(each -> review(each).exceptionally(_ -> false)).toList())
        .thenApply(
            ended ->
                IntStream.range(0, all.size())
                    .filter(ended::get)
                    .mapToObj(i -> all.get(i).standing())
                    .toList())
        .thenCompose(
            ended ->
                ended.isEmpty()
                    ? completedFuture(false)
                    : notes.submit(new Command.EndReviews(ended)))
        .thenApply(entered -> new Step(entered, more));
  }

  /** Says whether nothing is left to do. It fails if some lane or key is not to be had. */
  private CompletableFuture<Boolean> review(Overturned overturned) {
    return completedFuture(overturned.decision())
        .thenCompose(decision -> find(List.of(decision.orElseThrow().id())))
        .thenApply(List::getFirst)
        .thenCompose(
            own ->
                holdersOf(own, Link.REPLACES)
                    .thenCompose(
                        successors ->
                            holdersOf(own, Link.REF)
                                .thenCompose(takers -> list(own, successors, takers))));
  }

  private CompletableFuture<List<Payout>> holdersOf(Payout named, Link link) {
    return Reserving.holders(refs.questions(), named, link)
        .thenCompose(ids -> find(ids.orElseThrow(Questions::noLeader)));
  }

  private CompletableFuture<List<Payout>> find(List<String> ids) {
    return refs.questions()
        .find(ids)
        .thenApply(found -> ids.stream().map(found::get).filter(Objects::nonNull).toList());
  }

  private CompletableFuture<Boolean> list(
      Payout own, List<Payout> successors, List<Payout> takers) {
    List<Payout> all = Stream.of(List.of(own), successors, takers).flatMap(List::stream).toList();
    // One that is executed later is judged then.
    List<Payout> executed =
        all.stream()
            .filter(OverturnedOutcomes::isPaidAndUnlisted)
            .filter(each -> each.decision().orElseThrow().follows())
            .toList();
    List<Decision> decisions =
        executed.stream().map(each -> each.decision().orElseThrow()).toList();
    boolean replaced =
        isPaidAndUnlisted(own) && successors.stream().anyMatch(each -> replaces(each, own));
    if (replaced) {
      list(own, WaitReason.PAID_AND_REPLACED);
    }
    return refs.judge(decisions, List.of())
        .thenApply(
            verdicts -> {
              boolean ended =
                  !replaced
                      && all.stream().noneMatch(each -> each.outcome() == PaymentOutcome.UNKNOWN);
              for (int i = 0; i < executed.size(); i++) {
                RefVerdict verdict = verdicts.each().get(i);
                Optional<WaitReason> reason = RefRule.onceExecuted(decisions.get(i), verdict);
                boolean isOwn = executed.get(i).equals(own);
                if (reason.isPresent() && !(isOwn && replaced)) {
                  // Nothing came back: its own part was given to another when it had failed.
                  list(
                      executed.get(i),
                      isOwn && reason.get() == WaitReason.REF_RETURNED
                          ? WaitReason.OVER_REF
                          : reason.get());
                }
                ended &= reason.isEmpty() && !verdict.isUndecided();
              }
              return ended;
            });
  }

  private void list(Payout payout, WaitReason reason) {
    notes.send(
        payout.lane(),
        List.of(
            new Note(
                payout.slot(),
                PaymentOutcome.UNKNOWN,
                Note.Next.NO_CHANGE,
                Remarks.waiting(reason))));
  }

  private static boolean isPaidAndUnlisted(Payout payout) {
    return payout.outcome() == PaymentOutcome.PAID && !payout.needsPerson();
  }

  /** One that has failed counts too, since it may have a successor of its own. */
  private static boolean replaces(Payout successor, Payout first) {
    return Link.REPLACES.takenBy(successor.decision().orElseThrow(), first.decision().orElseThrow())
        > 0;
  }
}
