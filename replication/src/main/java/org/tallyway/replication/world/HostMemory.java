package org.tallyway.replication.world;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A directory in the host's memory that is mounted into a container, and so outlives it. */
final class HostMemory {
  /** The image sets it to the mount point. */
  static final String VARIABLE = "TALLYWAY_HOST_MEMORY";

  static final Path OWN_MOUNTS = Path.of("/proc/self/mountinfo");

  private static final int SOURCE_FIELD = 3;
  private static final int MOUNT_POINT_FIELD = 4;

  private HostMemory() {}

  /**
   * A file system that an engine makes for a container is mounted from its root, and is new at each
   * start. A directory of the host's is mounted from further down.
   *
   * @param mounts a table in the form of {@link #OWN_MOUNTS}, whose later lines cover the earlier
   */
  static void requireAt(Path mountPoint, Path mounts) throws IOException {
    String wanted = mountPoint.toRealPath().toString();
    List<String> sources =
        Files.readAllLines(mounts).stream()
            .map(line -> line.split(" ", -1))
            .filter(fields -> fields[MOUNT_POINT_FIELD].translateEscapes().equals(wanted))
            .map(fields -> fields[SOURCE_FIELD])
            .toList();
    if (sources.isEmpty() || sources.getLast().equals("/")) {
      throw new IOException(mountPoint + " is not a directory of the host's");
    }
  }
}
