package org.tallyway.watch.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.watch.audit.ForwardStore;

/** The counts of one lane's forward audit, in a directory that exists only while that runs. */
final class ForwardFolder implements ForwardStore, AutoCloseable {
  private final Path directory;
  private final Path discarded;
  private @Nullable KeyValue index;
  private @Nullable BareCounts counts;

  ForwardFolder(int lane, Path dataDir) {
    directory = dataDir.resolve("forward-" + lane);
    discarded = dataDir.resolve("forward-" + lane + ".discarded");
    deleteDiscarded();
  }

  @Override
  public boolean exists() {
    return Files.exists(directory);
  }

  @Override
  public synchronized BareCounts open() {
    FileWork.orHalt("create " + directory, () -> Files.createDirectories(directory));
    index = RocksKeyValue.open(directory.resolve("index"));
    counts = new BareCounts(new DiskDirectory(directory), index);
    return counts;
  }

  /** One rename, so that a crash cannot leave half of them in place. */
  @Override
  public void discard() {
    close();
    FileWork.orHalt("set " + directory + " aside", () -> Files.move(directory, discarded));
    deleteDiscarded();
  }

  @Override
  public synchronized void close() {
    Optional.ofNullable(counts).ifPresent(BareCounts::close);
    Optional.ofNullable(index).ifPresent(KeyValue::close);
    counts = null;
    index = null;
  }

  private void deleteDiscarded() {
    FileWork.orHalt("delete " + discarded, () -> FileTrees.delete(discarded));
  }
}
