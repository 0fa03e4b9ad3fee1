package org.tallyway.replication.world;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The calls that reach past a file's bytes to the system, which a simulation replaces or fails. */
public interface Disk {
  Disk REAL = new RealDisk();

  /** Makes a file's bytes and length durable. */
  void sync(FileChannel file) throws IOException;

  /** Whether the last sync took little longer than handing it to another thread would. */
  boolean syncsQuickly();

  /** Makes the names in a directory durable. */
  void syncDirectory(Path directory);

  /** Keeps other processes out of a data directory, until the returned task runs. */
  Runnable lock(Path dataDir) throws IOException;

  /**
   * The same memory for each process that runs a node on this data directory, until the machine
   * restarts. It is zeros at first, and always if the machine has none to give.
   */
  ByteBuffer lastingMemory(String node, Path dataDir, int bytes);
}
