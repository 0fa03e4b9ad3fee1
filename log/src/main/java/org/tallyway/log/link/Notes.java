package org.tallyway.log.link;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.book.Note;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * Takes a sender's news of payouts to each lane's leader, which replicates all but executions.
 * Those come as the ledger's facts. News that is lost costs only time, since the leader asks again
 * about whatever stays unfinished.
 */
public final class Notes {
  private static final RpcMethod NOTE = RpcMethod.of("log.notes", Role.LOG);

  /** An empty reply would say that the lead was lost, and the notes would be sent again. */
  private static final byte[] TAKEN = {1};

  private static final int IN_COMMAND = 50_000;
  private static final int MAX_QUEUED = 4 * IN_COMMAND;

  /** No payment waits for a note, so notes leave the lane's syncs to decisions. */
  private static final Duration GAP = Duration.ofMillis(50);

  private final Lane lane;
  private final Loop replicaLoop;
  private final Leaders leaders;
  private final Calendar clock;
  private final AwaitedFacts awaited;
  private final Map<Integer, Tray> byLane = new ConcurrentHashMap<>();
  private volatile Consumer<List<Long>> cancelling = _ -> {};

  public Notes(Lane lane, Loop replicaLoop, Leaders leaders, Calendar clock, AwaitedFacts awaited) {
    this.lane = lane;
    this.replicaLoop = replicaLoop;
    this.leaders = leaders;
    this.clock = clock;
    this.awaited = awaited;
    leaders.serve(
        NOTE,
        request ->
            hear(Decoder.parse(request.body(), in -> in.list(IN_COMMAND, Note::decode)))
                .thenAccept(entered -> request.reply(entered ? TAKEN : new byte[0])));
  }

  /** Sets who hears of cancelled slots, on any thread, before their notes are replicated. */
  public void beforeCancelling(Consumer<List<Long>> listener) {
    cancelling = listener;
  }

  /** Of one batch. Call it before any caller is answered. Any thread. */
  public void executed(int laneNumber, long firstSlot, BitSet positions) {
    if (laneNumber == lane.number() && lane.replica().leading()) {
      awaited.expect(firstSlot, positions);
    } else {
      send(
          laneNumber,
          positions.stream()
              .mapToObj(at -> new Note(firstSlot + at, PaymentOutcome.PAID, Note.Next.NO_CHANGE))
              .toList());
    }
  }

  private CompletableFuture<Boolean> hear(List<Note> notes) {
    List<Note> news = new ArrayList<>();
    for (Note note : notes) {
      if (note.outcome() == PaymentOutcome.PAID) {
        awaited.expect(note.slot(), 1);
      } else if (!awaited.has(note.slot())) {
        news.add(note);
      }
    }
    return news.isEmpty() ? CompletableFuture.completedFuture(true) : enter(news);
  }

  /** Says whether this node, as the leader, has had them replicated. Any thread. */
  public CompletableFuture<Boolean> enter(List<Note> notes) {
    List<Long> cancelled =
        notes.stream().filter(note -> note.next() == Note.Next.CANCEL).map(Note::slot).toList();
    if (!cancelled.isEmpty()) {
      cancelling.accept(cancelled);
    }
    return submit(new Command.TakeNotes(clock.millis(), notes));
  }

  /** Moves the book's time on to the present, or to that time if it is later. */
  public CompletableFuture<Boolean> advanceTime(long leastUtcMs) {
    return submit(new Command.TakeNotes(clock.millis(), List.of()), leastUtcMs);
  }

  public CompletableFuture<Boolean> submit(Command.ForBook news) {
    return submit(news, 0);
  }

  private CompletableFuture<Boolean> submit(Command.ForBook news, long leastUtcMs) {
    var dated = new Command.Dated(Math.max(leastUtcMs, clock.datingMillis()), news);
    if (!dated.hasPart()) {
      return replicate(dated);
    }
    return lane.amountCipher()
        .map(cipher -> replicate(Command.Encrypted.of(dated, cipher)))
        .orElse(CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> replicate(Command command) {
    byte[] bytes = command.toBytes();
    return CompletableFuture.supplyAsync(() -> lane.submit(bytes), replicaLoop)
        .thenCompose(ending -> ending)
        .thenApply(outcome -> outcome instanceof Outcome.Applied);
  }

  /** Any thread. */
  public void send(int lane, List<Note> notes) {
    if (!notes.isEmpty()) {
      byLane.computeIfAbsent(lane, Tray::new).add(notes);
    }
  }

  /** One lane's notes. Only the first after a quiet spell wakes the loop that sends them. */
  private final class Tray {
    private final int lane;
    private final List<Note> waiting = new ArrayList<>();
    private boolean sending;

    Tray(int lane) {
      this.lane = lane;
    }

    synchronized void add(List<Note> notes) {
      if (waiting.size() < MAX_QUEUED) {
        waiting.addAll(notes);
      }
      if (!sending) {
        sending = true;
        leaders.loop().execute(this::sendSome);
      }
    }

    private synchronized List<Note> take() {
      List<Note> first = waiting.subList(0, Math.min(waiting.size(), IN_COMMAND));
      List<Note> taken = List.copyOf(first);
      first.clear();
      sending = !taken.isEmpty();
      return taken;
    }

    private void sendSome() {
      List<Note> notes = take();
      if (!notes.isEmpty()) {
        Wire body = out -> out.list(notes);
        Duration gap = notes.size() < IN_COMMAND ? GAP : Duration.ZERO;
        leaders.call(
            lane, NOTE, body.toBytes(), (_, _) -> leaders.loop().schedule(gap, this::sendSome));
      }
    }
  }
}
