package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.archive.window.SealedWindow;
import org.tallyway.log.journal.Event;
import org.tallyway.log.journal.Journal;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Halt;

/**
 * Brings a lane whose disks are older than the board up to date, from a watch's entries and its
 * copy of the journal. Nothing here lets the lane issue: the board refuses it until it has closed
 * every window and holds the newest tenure, and it has those only from a copy that covers them.
 *
 * <p>It does not begin while the board shows an open window. The lane that reserved it may be
 * running, or may have given receipts whose ids no copy has. Used on the replica's loop.
 */
final class CatchUp {
  private static final System.Logger LOG = System.getLogger(CatchUp.class.getName());
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration SEAL_PAUSE = Duration.ofMillis(2);

  private final Lane lane;
  private final OutgoingPieces keys;
  private final BoardSight board;
  private final Helpers helpers;
  private boolean running;
  private int turn;
  private Optional<String> obstacle = Optional.empty();

  CatchUp(Lane lane, OutgoingPieces keys, BoardSight board, Helpers helpers) {
    this.lane = lane;
    this.keys = keys;
    this.board = board;
    this.helpers = helpers;
  }

  void start() {
    helpers.loop().every(PERIOD, this::review);
  }

  /** How it stands, for a person, if the lane is behind the board. */
  Optional<String> standing() {
    return running && obstacle.isEmpty()
        ? Optional.of("It is catching up from a watch, and will then be paused.")
        : obstacle.map(why -> "It cannot catch up from a watch: " + why + ".");
  }

  boolean isDue(LaneMachine machine) {
    return running || board.status().filter(status -> isBehind(machine, status)).isPresent();
  }

  private void review() {
    if (running) {
      return;
    }
    Optional<LaneMachine> machine =
        lane.machine().filter(_ -> lane.replica().leading() && !lane.isImpaired());
    Optional<Status> status =
        board.status().filter(now -> machine.filter(own -> isBehind(own, now)).isPresent());
    List<HistoryApi> watches = helpers.watches().get();
    if (status.isEmpty() || watches.isEmpty()) {
      obstacle = Optional.empty();
    } else if (!status.get().lane(lane.number()).open().isEmpty()) {
      obstacle = Optional.of("the board shows windows that are not sealed");
    } else {
      running = true;
      new Attempt(machine.orElseThrow(), status.get(), watches.get(turn % watches.size())).next();
    }
  }

  /** A lane that has never had a window was founded again, and its first disks may still exist. */
  private boolean isBehind(LaneMachine machine, Status status) {
    Tenure own = machine.tenure();
    return machine.schedule().known() > 0
        && board
            .tenure()
            .filter(
                newest ->
                    status.lane(lane.number()).sealedWindows() > machine.schedule().closed()
                        || (newest.number() >= own.number() && !newest.equals(own)))
            .isPresent();
  }

  /** One try, with one watch, at reaching one status. */
  private final class Attempt {
    private final LaneMachine machine;
    private final Status status;
    private final HistoryApi watch;
    private final PieceReplay replay;
    private final long sealed;
    private final Deque<JournalPiece> fetched = new ArrayDeque<>();
    private JournalPiece.Name wanted;
    private boolean fetchedAll;

    Attempt(LaneMachine machine, Status status, HistoryApi watch) {
      this.machine = machine;
      this.status = status;
      this.watch = watch;
      replay = new PieceReplay(lane, machine, watch, helpers);
      sealed = status.lane(lane.number()).sealedWindows();
      wanted = JournalPiece.Name.firstOf(machine.schedule().closed());
    }

    /**
     * What follows the last seal is fetched whole before any of it is applied, since the watch then
     * begins to replace it by this lane's own account of it.
     */
    void next() {
      if (!fetchedAll && (fetched.isEmpty() || fetched.getFirst().name().window() >= sealed)) {
        after(
            watch
                .pieces(lane.number(), wanted, JournalPiece.MAX_IN_PAGE)
                .thenAcceptAsync(this::take, helpers.loop()));
      } else if (fetched.isEmpty()) {
        end(
            isBehind(machine, status)
                ? Optional.of("no copy reaches the board's newest tenure")
                : Optional.empty());
      } else if (machine.store().archive().sealedWindows() < machine.schedule().closed()
          && lane.machine().filter(machine::equals).isPresent()) {
        helpers.loop().schedule(SEAL_PAUSE, this::next);
      } else {
        JournalPiece piece = fetched.removeFirst();
        after(
            helpers
                .read(machine.store(), () -> open(piece))
                .thenCompose(
                    opened ->
                        opened
                            .orElseThrow(() -> new Uncovered("its own files cannot be read"))
                            .get()));
      }
    }

    private void take(Optional<List<JournalPiece>> page) {
      List<JournalPiece> pieces = page.orElseThrow(() -> new Uncovered("no watch answers"));
      fetchedAll = pieces.isEmpty();
      Uncovered.unless(
          !fetchedAll || wanted.window() >= sealed, "no copy covers window " + wanted.window());
      for (JournalPiece piece : pieces) {
        Uncovered.unless(piece.name().equals(wanted), "no copy covers window " + wanted.window());
        Uncovered.unless(
            wanted.window() < sealed
                || (!piece.last() && wanted.part() < JournalPiece.MAX_IN_WINDOW),
            "the lane has gone on elsewhere");
        fetched.add(piece);
        wanted = piece.next();
      }
    }

    /** Reads and decrypts off the loop, and gives what is then to be done on it. */
    private Supplier<CompletableFuture<Void>> open(JournalPiece piece) {
      Archive archive = machine.store().archive();
      long window = piece.name().window();
      try {
        Uncovered.unless(
            archive.mirroredWindows() >= Math.min(window + 1, sealed),
            "it is still reading the board's records");
        Uncovered.unless(
            piece.name().part() > 0 || hasSealedAsTheBoard(archive, window),
            "its own seals are not the board's");
        Optional<Journal.Piece> opened = keys.open(archive, status, piece);
        Uncovered.unless(
            opened.isPresent() || keys.keyOf(archive, status, window).isPresent(),
            "it lacks the signing key of window " + window);
        List<Event> events =
            opened.orElseThrow(() -> new InvalidException("no key opens it")).decoded();
        if (events.isEmpty()) {
          Uncovered.unless(
              machine.store().journal().origin().hasGivenUp(piece.name()),
              "its disks are older than the journal");
          return () -> completedFuture(null);
        }
        Optional<WindowRecord> record = archive.record(window).filter(_ -> window < sealed);
        return () -> replay.apply(record, events);
      } catch (InvalidException changed) {
        return () ->
            CompletableFuture.failedFuture(
                new Uncovered("the copy of window " + window + " does not decrypt"));
      } catch (Uncovered why) {
        return () -> CompletableFuture.failedFuture(why);
      }
    }

    /** It cannot have closed more windows by itself than it could hold. */
    private boolean hasSealedAsTheBoard(Archive archive, long below) {
      return LongStream.range(Math.max(0, below - LaneStatus.MAX_OPEN_WINDOWS), below)
          .allMatch(
              window -> {
                SealedWindow own = archive.sealed(window);
                WindowRecord record = archive.record(window).orElseThrow();
                return own.root().equals(record.root())
                    && own.countsRoot().equals(record.countsRoot());
              });
    }

    private void after(CompletableFuture<?> step) {
      var _ =
          step.whenComplete(
              (_, thrown) ->
                  helpers
                      .loop()
                      .execute(
                          () -> {
                            if (thrown == null) {
                              next();
                            } else if (thrown.getCause() instanceof Uncovered why) {
                              end(Optional.ofNullable(why.getMessage()));
                            } else {
                              throw Halt.because("catching up failed", thrown);
                            }
                          }));
    }

    private void end(Optional<String> why) {
      if (why.isEmpty()) {
        LOG.log(
            Level.WARNING,
            "The lane was behind the board, and has caught up from a watch. It is paused until `tallyway resume`.");
      }
      running = false;
      obstacle = why;
      turn++;
    }
  }
}
