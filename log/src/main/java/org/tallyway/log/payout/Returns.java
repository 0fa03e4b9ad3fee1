package org.tallyway.log.payout;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.client.payout.Remarks;
import org.tallyway.log.book.Book;
import org.tallyway.log.book.Change;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;

/** Follows the ledger's changes to returns, since nobody asks again about a paid decision. */
record Returns(PayoutWorld world, Lane lane, Notes notes) implements Errand {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  @Override
  public CompletableFuture<Step> step() {
    return lane.consult(Book::returnsCursor, (_, cursor) -> cursor, world.loop())
        .thenComposeAsync(
            cursor ->
                cursor.filter(_ -> world.gateways().areKnown()).map(this::ask).orElse(NOTHING),
            world.loop());
  }

  private CompletableFuture<Step> ask(String from) {
    var heard = new CompletableFuture<Optional<ReturnChanges>>();
    world
        .gateways()
        .from(world.loop())
        .returnChanges(lane.number(), from, TIMEOUT, heard::complete);
    return heard.thenCompose(page -> page.map(some -> enter(from, some)).orElse(NOTHING));
  }

  private CompletableFuture<Step> enter(String from, ReturnChanges page) {
    List<Change> changes =
        page.changes().stream()
            .map(
                each ->
                    each.executionOnly()
                        ? Change.executionOf(each.slot())
                        : new Change(each.slot(), each.after().outcome(), Remarks.of(each.after())))
            .toList();
    return changes.isEmpty()
        ? NOTHING
        : notes
            .submit(new Command.TakeReturns(from, page.next(), changes))
            .thenApply(entered -> new Step(entered, page.more()));
  }
}
