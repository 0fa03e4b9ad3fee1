package org.tallyway.log.dispatch;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Book;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.link.Errand;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;

/**
 * Goes once through the returns that the book has from release 0.2.0 alone, and leaves those that
 * the ledger lacks to a person. Such a return was undone, which that release told the book nothing
 * of, or a rollback lost it, and the two look alike.
 */
record OldReturns(PayoutWorld world, Lane lane, Notes notes) implements Errand {
  private static final int AT_ONCE = 2048;

  private record Read(String cursor, StoredBook.Found found) {}

  @Override
  public CompletableFuture<Step> step() {
    return lane.consult(OldReturns::read, (_, read) -> read, world.loop())
        .thenComposeAsync(
            read -> read.flatMap(some -> some).map(this::check).orElse(NOTHING), world.loop());
  }

  private static Optional<Read> read(Book book) {
    return book.uncheckedFrom() == Book.ALL_CHECKED
        ? Optional.empty()
        : Optional.of(
            new Read(book.cursor(), book.written().oldReturns(book.uncheckedFrom(), AT_ONCE)));
  }

  private CompletableFuture<Step> check(Read read) {
    List<SlotId> slots =
        read.found().items().stream().map(each -> new SlotId(lane.number(), each.slot())).toList();
    var heard = new CompletableFuture<List<PaymentReport>>();
    world.gateways().reports(world.loop(), slots, heard::complete);
    return heard.thenCompose(
        words -> {
          List<Change> disputed =
              IntStream.range(0, slots.size())
                  .filter(i -> words.get(i).outcome() == PaymentOutcome.PAID)
                  .mapToObj(
                      i ->
                          new Change(
                              slots.get(i).slot(),
                              PaymentOutcome.RETURNED,
                              Remarks.waiting(WaitReason.RETURN_DISPUTED)))
                  .toList();
          if (!disputed.isEmpty()) {
            // The book passes these over if it has taken any change since it was read.
            return notes
                .submit(new Command.TakeReturns(read.cursor(), read.cursor(), disputed))
                .thenApply(_ -> new Step(false, true));
          }
          return words.contains(PaymentReport.UNKNOWN)
              ? NOTHING
              : goOn(read.found().next().orElse(Book.ALL_CHECKED));
        });
  }

  private CompletableFuture<Step> goOn(long slot) {
    Function<Book, Step> advance =
        book -> {
          book.checkedBelow(slot);
          return new Step(false, slot != Book.ALL_CHECKED);
        };
    return lane.consult(advance, (_, step) -> step, world.loop())
        .thenApply(step -> step.orElse(new Step(false, false)));
  }
}
