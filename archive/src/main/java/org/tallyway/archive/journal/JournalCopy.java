package org.tallyway.archive.journal;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * Keeps a copy of one lane's encrypted journal of ids, from which a lane that has lost its disks
 * can catch up. No audit and no seal waits for it.
 */
public final class JournalCopy implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(JournalCopy.class.getName());

  /** An engine that bars an id waits for the next look. */
  private static final Duration PAUSE = Duration.ofMillis(200);

  /**
   * What a copy is handed.
   *
   * @param writer may wait for the disk
   * @param logs the lane's log nodes
   * @param sealedWindows how many of the lane's windows the board is known to have sealed
   */
  public record World(
      int lane,
      Loop loop,
      Executor writer,
      Directory files,
      Supplier<List<HistoryApi>> logs,
      LongSupplier sealedWindows) {}

  private final World world;
  private final JournalFiles files;
  private int turn;
  private boolean closed;
  private volatile boolean damaged;

  /** Opens the files, which blocks, and starts. */
  public JournalCopy(World world) {
    this.world = world;
    files = new JournalFiles(world.files());
    world.writer().execute(this::ask);
  }

  /** See {@link HistoryApi#pieces}. It is empty if that part is damaged. It reads the disk. */
  public Optional<List<JournalPiece>> pieces(JournalPiece.Name first, int limit) {
    return use(() -> files.from(first, limit));
  }

  @Override
  public synchronized void close() {
    closed = true;
    files.close();
  }

  private void ask() {
    List<HistoryApi> logs = world.logs().get();
    JournalPiece.Name wanted =
        use(files::wanted).filter(_ -> !damaged).orElse(JournalPiece.Name.firstOf(0));
    if (isClosed() || logs.isEmpty()) {
      return;
    }
    var _ =
        logs.get(turn % logs.size())
            .pieces(world.lane(), wanted, JournalPiece.MAX_IN_PAGE)
            .thenAccept(page -> world.writer().execute(() -> take(wanted, page.orElse(List.of()))));
  }

  /** A damaged copy may be the last, so it is dropped only once a log node offers to replace it. */
  private void take(JournalPiece.Name asked, List<JournalPiece> page) {
    Supplier<Boolean> taking =
        () -> {
          if (damaged && asked.equals(JournalPiece.Name.firstOf(0)) && !page.isEmpty()) {
            files.discard();
            damaged = false;
          }
          return !damaged && files.take(page, world.sealedWindows().getAsLong());
        };
    if (use(taking).orElse(false)) {
      ask();
    } else {
      turn = (turn + 1) % Integer.MAX_VALUE;
      world.loop().schedule(PAUSE, () -> world.writer().execute(this::ask));
    }
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private synchronized <T> Optional<T> use(Supplier<T> work) {
    try {
      return closed ? Optional.empty() : Optional.of(work.get());
    } catch (DamagedException damage) {
      if (!damaged) {
        LOG.log(
            Level.ERROR,
            "The copy of a journal is damaged, and will be made afresh: " + damage.getMessage());
      }
      damaged = true;
      return Optional.empty();
    }
  }
}
