package org.tallyway.replication.wal;

import java.nio.file.Path;

/** A run of consecutive entries in one file. Only the replica's loop changes it. */
final class Segment {
  final Path file;
  final Frame.Stamp stamp;

  /** The index of the entry before its first. */
  final long follows;

  /** Where the next frame goes. */
  int end;

  /** Reads under way, which keep the file from being recycled. */
  int readers;

  Segment(Path file, Frame.Stamp stamp, long follows) {
    this.file = file;
    this.stamp = stamp;
    this.follows = follows;
  }
}
