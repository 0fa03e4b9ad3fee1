package org.tallyway.simulator.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.FileWork;
import org.tallyway.watch.audit.ForwardStore;

/** The counts of a watch's forward audit, on its simulated disk. */
record ForwardDisk(Life life, int lane) implements ForwardStore {
  @Override
  public boolean exists() {
    return Files.exists(directory());
  }

  @Override
  public BareCounts open() {
    return new BareCounts(life.disk.directory(directory()), life.disk.keyValue(directory()));
  }

  @Override
  public void discard() {
    FileWork.orHalt("delete " + directory(), () -> FileTrees.delete(directory()));
  }

  private Path directory() {
    return life.dataDir.resolve("forward-" + lane);
  }
}
