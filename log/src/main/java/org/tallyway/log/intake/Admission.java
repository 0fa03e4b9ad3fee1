package org.tallyway.log.intake;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.runtime.flow.Stage;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.ResultSink;

/**
 * The one door to a lane, at its leader. New rows, repeats and what other nodes relay all pass it,
 * oldest first. A row keeps its room until its claim is granted or it is answered for good, so a
 * payment side that falls behind slows the engine down. Any thread may use it.
 */
final class Admission {
  /** The most rows in a round, which is one signed batch. */
  static final int ROUND = BatchHeader.MAX_COUNT;

  /** A client waits three times as long, so it hears the refusal. */
  static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Two of the longest lists. More would outlive collections, and copying them slows the lane. */
  private static final int CASH_OUTS_INSIDE = 2 * ListRequest.MAX_ITEMS;

  /** A longer round would keep its loop from answering, for the sake of one wake-up. */
  private static final int MOST_ON_LOOP = 64;

  private final CashOutsFirst workers;
  private final FileRoom fileRoom;
  private final BiConsumer<Call, Executor> rounds;
  private final Stage stage;

  /** Rows of files that have left the door, and whose callers wait for their banks. */
  private final AtomicInteger atBanks = new AtomicInteger();

  /**
   * @param inHandLimit as many of each priority may wait. A file also waits, unlogged, rather than
   *     fill half of the table of open payouts.
   * @param rounds starts a round, on the thread that it is given
   */
  Admission(
      Executor workers,
      LongSupplier nanoTime,
      FileRoom fileRoom,
      int inHandLimit,
      BiConsumer<Call, Executor> rounds) {
    this.workers = new CashOutsFirst(workers);
    this.fileRoom = fileRoom;
    this.rounds = rounds;
    int waiting = Math.max(inHandLimit, CASH_OUTS_INSIDE);
    stage =
        new Stage(
            nanoTime,
            PATIENCE,
            new Stage.Limits(CASH_OUTS_INSIDE, waiting),
            new Stage.Limits(
                () -> Math.min(fileRoom.newRows(), Math.max(1, inHandLimit / 2) - atBanks.get()),
                waiting));
  }

  /** Call it on the call's loop, with at most {@link #ROUND} rows. */
  void admit(Call call) {
    int count = call.rows().size();
    Call inside = call.with(call.step(), call.rows(), new Stay(call.sink(), call.urgency(), count));
    if (call.urgency().instant()) {
      fileRoom.noteCashOut();
      if (count <= MOST_ON_LOOP && stage.tryStart(call.urgency(), count)) {
        rounds.accept(inside, call.loop());
        return;
      }
    }
    Executor thread = workers.at(call.urgency());
    stage.offer(
        call.urgency(),
        new Stage.Job(
            count,
            () -> thread.execute(() -> rounds.accept(inside, thread)),
            () -> call.loop().dispatch(() -> refuse(call))));
  }

  private static void refuse(Call call) {
    var replies = new Replies(call);
    for (int row = 0; row < call.rows().size(); row++) {
      replies.end(row, new Answer.Decided(NoReceiptResults.overloaded(call.rows().get(row).id())));
    }
  }

  /** Gives one round's room back. Used on its loop. */
  private final class Stay implements ResultSink<Answer> {
    private final ResultSink<Answer> caller;
    private final Urgency urgency;
    private final int count;
    private int untold;
    private boolean countsAtBanks;

    Stay(ResultSink<Answer> caller, Urgency urgency, int count) {
      this.caller = caller;
      this.urgency = urgency;
      this.count = count;
      untold = count;
    }

    @Override
    public void put(int row, Answer answer) {
      caller.put(row, answer);
      untold--;
      if (countsAtBanks) {
        atBanks.decrementAndGet();
        stage.finished(urgency, 0);
      }
    }

    @Override
    public void taken() {
      if (!urgency.instant()) {
        countsAtBanks = true;
        atBanks.addAndGet(untold);
        fileRoom.noteLeft(count);
      }
      stage.finished(urgency, count);
      caller.taken();
    }
  }
}
