package org.tallyway.replication.world;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The calls that make writes durable, which a simulation replaces or fails. */
public interface Disk {
  Disk REAL =
      new Disk() {
        @Override
        public void sync(FileChannel file) throws IOException {
          file.force(false);
        }

        @Override
        public void syncDirectory(Path directory) throws IOException {
          try (FileChannel entries = FileChannel.open(directory, StandardOpenOption.READ)) {
            entries.force(true);
          }
        }
      };

  /** Makes a file's bytes and length durable. */
  void sync(FileChannel file) throws IOException;

  /** Makes the names in a directory durable. */
  void syncDirectory(Path directory) throws IOException;
}
