package org.tallyway.archive.journal;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.archive.serve.HistoryRoutes;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * Keeps a copy of one lane's encrypted journal of ids, from which a lane that has lost its disks
 * can catch up. No audit and no seal waits for it.
 */
public final class JournalCopy implements AutoCloseable {
  /** An engine that bars an id waits for the next look. */
  private static final Duration PAUSE = Duration.ofMillis(200);

  private static final Duration REPAIR_PAUSE = Duration.ofSeconds(1);

  /** With that pause, a year of the design load is read in under a week. */
  private static final long SCRUB_STEP_BYTES = 2 << 20;

  /** Keeps a small copy from being read all the time. */
  private static final Duration PASS_PAUSE = Duration.ofSeconds(30);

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
      PackedPieces.Home home,
      Supplier<List<HistoryApi>> logs,
      LongSupplier sealedWindows) {}

  private final World world;
  private final PackedPieces packed;
  private final JournalFiles files;
  private int turn;
  private boolean closed;

  /** Opens the files, which blocks, and starts. */
  public JournalCopy(World world) {
    this.world = world;
    packed = new PackedPieces(world.lane(), world.files(), world.home());
    files = new JournalFiles(world.files(), packed);
    world.writer().execute(this::ask);
    after(REPAIR_PAUSE, this::scrub);
    after(REPAIR_PAUSE, () -> mendFrom(0));
  }

  /**
   * See {@link HistoryApi#pieces}. It is empty if that part is damaged, or is being fetched. It
   * reads the disk.
   */
  public Optional<List<JournalPiece>> pieces(JournalPiece.Name first, int limit) {
    return use(() ->
            files.hasPacked(first)
                ? packed.from(first).map(pieces -> pageOf(pieces, limit))
                : Optional.of(files.from(first, limit)))
        .flatMap(page -> page);
  }

  /** Gathers its files for a backup, and says whether it could. It waits for the disk. */
  public boolean export(Path target) {
    return use(() -> {
          files.export(target);
          return true;
        })
        .isPresent();
  }

  private static List<JournalPiece> pageOf(Stream<JournalPiece> pieces, int limit) {
    var bytes = new AtomicLong();
    return pieces
        .limit(limit)
        .takeWhile(piece -> bytes.getAndAdd(piece.ciphertext().length()) < HistoryRoutes.PAGE_BYTES)
        .toList();
  }

  @Override
  public synchronized void close() {
    closed = true;
    files.close();
    packed.close();
  }

  private void ask() {
    List<HistoryApi> logs = world.logs().get();
    Optional<JournalPiece.Name> wanted = use(files::wanted);
    if (wanted.isEmpty() || logs.isEmpty()) {
      after(PAUSE, this::ask);
      return;
    }
    fetch(logs.get(turn % logs.size()), wanted.get(), page -> take(wanted.get(), page));
  }

  private void take(JournalPiece.Name asked, List<JournalPiece> page) {
    long sealed = world.sealedWindows().getAsLong();
    // Damage or its repair may have changed what is wanted since the request.
    if (use(() -> asked.equals(files.wanted()) && files.take(page, sealed)).orElse(false)) {
      var _ = use(files::pack);
      ask();
    } else {
      turn = (turn + 1) % Integer.MAX_VALUE;
      after(PAUSE, this::ask);
    }
  }

  private void scrub() {
    boolean passEnded = use(() -> files.scrub(SCRUB_STEP_BYTES)).orElse(true);
    after(passEnded ? PASS_PAUSE : REPAIR_PAUSE, this::scrub);
  }

  /** Asks the log nodes for one bad piece, from this node on. */
  private void mendFrom(int node) {
    List<HistoryApi> logs = world.logs().get();
    Optional<JournalFiles.BadPiece> bad = use(files::nextBad).flatMap(piece -> piece);
    if (bad.isEmpty() || node >= logs.size()) {
      bad.ifPresent(_ -> files.skipBad());
      after(REPAIR_PAUSE, () -> mendFrom(0));
      return;
    }
    fetch(
        logs.get(node),
        bad.get().name(),
        page -> mendFrom(use(() -> files.mend(bad.get(), page)).orElse(false) ? 0 : node + 1));
  }

  private void fetch(HistoryApi log, JournalPiece.Name first, Consumer<List<JournalPiece>> then) {
    var _ =
        log.pieces(world.lane(), first, JournalPiece.MAX_IN_PAGE)
            .thenAccept(page -> world.writer().execute(() -> then.accept(page.orElse(List.of()))));
  }

  private synchronized void after(Duration pause, Runnable step) {
    if (!closed) {
      world.loop().schedule(pause, () -> world.writer().execute(step));
    }
  }

  private synchronized <T> Optional<T> use(Supplier<T> work) {
    try {
      return closed ? Optional.empty() : Optional.of(work.get());
    } catch (DamagedException noted) {
      return Optional.empty();
    }
  }
}
