package org.tallyway.runtime.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallyway.runtime.Loop;

/**
 * Those of a running node's files that must be from one moment, gathered for a backup on the same
 * machine. The backup asks by making a folder in the data directory, so it needs no more rights
 * than reading the files does. It holds a lock there, and the node deletes the folder once that is
 * free.
 */
public final class BackupSnapshot implements AutoCloseable {
  /** The folder of requests, in a node's data directory. */
  public static final String REQUESTS = "snapshots";

  private static final String LOCK = "lock";
  private static final String FILES = "files";
  private static final String MADE = "made";
  private static final String REFUSED = "refused";
  private static final String DRAFT = ".draft";
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A node's part. */
  public interface Maker {
    /**
     * Fills an empty directory as if it were the data directory, and says whether that worked. It
     * is called on a thread that may wait for the disk.
     */
    CompletableFuture<Boolean> make(Path target);
  }

  private final Path request;
  private final FileChannel lock;

  private BackupSnapshot(Path request, FileChannel lock) {
    this.request = request;
    this.lock = lock;
  }

  /** Asks the node that runs on this data directory. */
  public static BackupSnapshot request(Path dataDir) throws IOException {
    Path request = dataDir.resolve(REQUESTS).resolve(UUID.randomUUID().toString());
    Path draft = Files.createDirectories(Path.of(request + DRAFT));
    var lock = FileChannel.open(draft.resolve(LOCK), CREATE_NEW, WRITE);
    lock.lock();
    Files.move(draft, request);
    return new BackupSnapshot(request, lock);
  }

  /** Has a node answer requests, one at a time. */
  public static void serve(Path dataDir, Loop loop, Executor worker, Maker maker) {
    Runnable look =
        () -> {
          var _ =
              answerNext(dataDir.resolve(REQUESTS), maker)
                  .thenRun(() -> serve(dataDir, loop, worker, maker));
        };
    loop.schedule(PERIOD, () -> worker.execute(look));
  }

  public boolean isMade() {
    return Files.exists(request.resolve(MADE));
  }

  public boolean isRefused() {
    return Files.exists(request.resolve(REFUSED));
  }

  /** Each entry in here stands for the data directory's entry of the same name. */
  public Path files() {
    return request.resolve(FILES);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static CompletableFuture<?> answerNext(Path requests, Maker maker) {
    String[] names = requests.toFile().list((_, name) -> !name.endsWith(DRAFT));
    for (String name : names == null ? List.<String>of() : List.of(names)) {
      Path request = requests.resolve(name);
      try {
        if (isAbandoned(request)) {
          FileTrees.delete(request);
        } else if (!Files.exists(request.resolve(FILES))) {
          return maker
              .make(Files.createDirectory(request.resolve(FILES)))
              .exceptionally(_ -> false)
              .thenApply(made -> request.resolve(made ? MADE : REFUSED).toFile().mkdir());
        }
      } catch (IOException failure) {
        System.getLogger(BackupSnapshot.class.getName())
            .log(
                System.Logger.Level.WARNING,
                "Cannot use " + request + ", so delete it: " + failure);
      }
    }
    return completedFuture(null);
  }

  private static boolean isAbandoned(Path request) throws IOException {
    try (var lock = FileChannel.open(request.resolve(LOCK), WRITE)) {
      return lock.tryLock() != null;
    } catch (NoSuchFileException halfDeleted) {
      return true;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }
}
