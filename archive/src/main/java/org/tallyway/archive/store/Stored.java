package org.tallyway.archive.store;

import java.nio.file.Path;
import java.util.List;

/** Something kept in segment files. Any thread may call these methods. */
public interface Stored extends AutoCloseable {
  /** The streams that hold it. */
  List<SegmentedFile> files();

  /** The streams of several parts. */
  static List<SegmentedFile> filesOf(List<? extends Stored> parts) {
    return parts.stream().flatMap(part -> part.files().stream()).toList();
  }

  /** Blocks until everything appended so far is durable. */
  default void sync() {
    files().forEach(SegmentedFile::sync);
  }

  /** Hard-links the files into a directory. Opening the copy drops whatever was added later. */
  default void export(Path target) {
    files().forEach(file -> file.export(target));
  }

  /** Closes without syncing. */
  @Override
  default void close() {
    files().forEach(SegmentedFile::close);
  }
}
