package org.tallyway.log.dispatch;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.tallyway.log.book.Book;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.Rounds;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;

/**
 * Brings the ledger's facts into the book, with one command for all that a beat finds. Used on the
 * world's loop, while this node leads.
 */
final class FactFollower {

  /** A quiet lane asks this seldom, which still gives a return its event within 2 s. */
  private static final int QUIET_BEATS = 5;

  /** Only so often does a busy lane wait for a slow shard, since that delays the others' facts. */
  private static final int READS_FOR_ONE_PATIENT = 8;

  private final PayoutWorld world;
  private final Lane lane;
  private final Notes notes;
  private final Supplier<CompletableFuture<Boolean>> wholeHistory;

  private boolean reading;
  private int beatsSinceRead = QUIET_BEATS;
  private long reads;
  private boolean patient;

  /**
   * @param wholeHistory says whether the lane is known to have every slot. One that was restored
   *     would pass over the facts of those that it has yet to get back.
   */
  FactFollower(
      PayoutWorld world,
      Lane lane,
      Notes notes,
      Supplier<CompletableFuture<Boolean>> wholeHistory) {
    this.wholeHistory = wholeHistory;
    this.world = world;
    this.lane = lane;
    this.notes = notes;
  }

  /** {@code busy} if facts are likely to be waiting. */
  void beat(boolean busy) {
    if (!reading && (++beatsSinceRead >= QUIET_BEATS || busy)) {
      patient = !busy || ++reads % READS_FOR_ONE_PATIENT == 0;
      read();
    }
  }

  private void read() {
    reading = true;
    beatsSinceRead = 0;
    CompletableFuture<Boolean> round =
        wholeHistory
            .get()
            .thenCompose(
                whole ->
                    whole
                        ? lane.consult(Book::cursor, (_, cursor) -> cursor, world.loop())
                        : CompletableFuture.completedFuture(Optional.<String>empty()))
            .thenComposeAsync(
                cursor ->
                    cursor.map(this::followFrom).orElse(CompletableFuture.completedFuture(false)),
                world.loop());
    Rounds.orElse(false, round)
        .thenAcceptAsync(
            more -> {
              reading = false;
              if (more) {
                read();
              }
            },
            world.loop());
  }

  /** Says whether it has entered a page, and more is waiting. */
  private CompletableFuture<Boolean> followFrom(String from) {
    return world
        .gateways()
        .facts(world.loop(), lane.number(), from, patient)
        .thenCompose(
            heard ->
                heard
                    .filter(page -> page.more() || !page.facts().isEmpty())
                    .map(
                        page ->
                            notes
                                .submit(new Command.TakeFacts(from, page.next(), page.facts()))
                                .thenApply(entered -> entered && page.more()))
                    .orElse(CompletableFuture.completedFuture(false)));
  }
}
