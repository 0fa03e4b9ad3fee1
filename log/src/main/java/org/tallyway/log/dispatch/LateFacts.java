package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Book;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.AwaitedFacts;
import org.tallyway.log.link.AwaitedFacts.Awaited;
import org.tallyway.log.link.Rounds;
import org.tallyway.log.state.Operator;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Follows up the executions whose facts do not come, as when a gateway has died between its answer
 * and its settlement. It runs on every node, since one that has lost the lead may still get
 * answers. Used on the world's loop.
 */
record LateFacts(Leading leading, AwaitedFacts awaited) {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A fact takes about half a second. */
  private static final int OVERDUE_REVIEWS = 2;

  /**
   * Some banks cannot be asked, so in the end the gateway's answer stands. The ledger lists its
   * doubt for a person.
   */
  private static final int LAST_REVIEW = 20;

  /** Facts are also late under overload, which asking about all of them would make worse. */
  private static final int AT_ONCE = 2048;

  void start() {
    leading
        .world()
        .loop()
        .schedule(
            PERIOD,
            () -> Rounds.orElse(false, review()).thenRunAsync(this::start, leading.world().loop()));
  }

  private CompletableFuture<Boolean> review() {
    List<Awaited> all = awaited.review();
    if (all.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    return leading
        .lane()
        .consult(
            book -> all.stream().map(each -> lessFinished(book, each)).toList(),
            (_, left) -> left,
            leading.world().loop())
        .thenComposeAsync(left -> followUp(left.orElse(List.of())), leading.world().loop());
  }

  private Awaited lessFinished(Book book, Awaited run) {
    var finished = (BitSet) run.offsets().clone();
    finished.andNot(book.written().unfinishedAround(run.firstSlot()));
    awaited.forget(run.firstSlot(), finished);
    run.offsets().andNot(finished);
    return run;
  }

  private CompletableFuture<Boolean> followUp(List<Awaited> left) {
    List<Long> overdue =
        leading.lane().replica().leading() ? outlasting(OVERDUE_REVIEWS, left) : List.of();
    Set<Long> givenUp = Set.copyOf(outlasting(LAST_REVIEW, left));
    return leading
        .reports(overdue)
        .thenApply(
            reports -> {
              List<Note> paid = new ArrayList<>();
              List<Long> doubted = new ArrayList<>();
              for (int i = 0; i < overdue.size(); i++) {
                long slot = overdue.get(i);
                PaymentOutcome outcome = reports.get(i).outcome();
                if (outcome == PaymentOutcome.RECORDED) {
                  paid.add(new Note(slot, outcome, Note.Next.NO_CHANGE));
                } else if (outcome == PaymentOutcome.PAID
                    || (outcome != PaymentOutcome.UNKNOWN && givenUp.contains(slot))) {
                  paid.add(new Note(slot, PaymentOutcome.PAID, Note.Next.NO_CHANGE));
                } else if (outcome == PaymentOutcome.IN_DOUBT) {
                  doubted.add(slot);
                }
              }
              presentAgain(doubted);
              return paid;
            })
        .thenCompose(
            news ->
                news.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : leading.notes().enter(news));
  }

  /** Where a bank's look-ups lag, only the receipt lets a gateway learn what its key has paid. */
  private void presentAgain(List<Long> slots) {
    if (!slots.isEmpty()) {
      Duration time = leading.world().rules().firstTry();
      var _ =
          leading
              .lane()
              .consult(book -> unbarred(book, slots), this::read, leading.world().readers())
              .thenAccept(
                  found ->
                      leading
                          .open()
                          .resend(
                              found.orElse(List.of()),
                              Source.DOUBT,
                              Priority.BULK,
                              time,
                              (_, _) -> {}));
    }
  }

  /** One that names another may not be presented unjudged, so its gateway has recorded it first. */
  private List<Payable> read(LaneStore store, List<Long> slots) {
    Operator operator = leading.world().operator();
    var stored = leading.stored(store);
    return slots.stream()
        .filter(stored::isPlain)
        .flatMap(slot -> Payable.read(stored, operator, slot).stream())
        .filter(payable -> !payable.decision().follows())
        .toList();
  }

  private List<Long> unbarred(Book book, List<Long> slots) {
    return book.written().get(slots).stream()
        .flatMap(Optional::stream)
        .filter(payout -> !leading.world().rules().isBarred(payout))
        .map(Tracked::slot)
        .toList();
  }

  private static List<Long> outlasting(int reviews, List<Awaited> runs) {
    return runs.stream()
        .filter(run -> run.reviews() >= reviews)
        .flatMapToLong(Awaited::slots)
        .limit(AT_ONCE)
        .boxed()
        .toList();
  }
}
