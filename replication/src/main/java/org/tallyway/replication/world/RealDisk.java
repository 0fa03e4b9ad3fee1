package org.tallyway.replication.world;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.store.DiskAppendFile;
import org.tallyway.runtime.store.FileWork;

final class RealDisk implements Disk {
  @Override
  public void sync(FileChannel file) throws IOException {
    file.force(false);
  }

  @Override
  public void syncDirectory(Path directory) {
    DiskAppendFile.syncDirectory(directory);
  }

  @Override
  public Runnable lock(Path dataDir) throws IOException {
    FileChannel file =
        FileChannel.open(
            dataDir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock() == null) {
      file.close();
      throw new ConfigException(
          dataDir,
          "another process is using it",
          "Stop that one, or give this node a data directory of its own.");
    }
    return () -> FileWork.orHalt("unlock " + dataDir, file::close);
  }
}
