package org.tallyway.runtime.metrics;

import java.nio.file.Path;
import java.util.Optional;
import org.tallyway.runtime.config.Role;

/** The room left for a node's data, as last measured. Any thread may read it. */
public final class FreeDisk {
  public static final long USUAL_RESERVE_BYTES = 2L << 30;

  /** How the concern of a node that is below its reserve begins. */
  public static final String LOW_WORDS = "A disk is nearly full";

  private final Path directory;
  private volatile long bytes;

  public FreeDisk(Path directory) {
    this.directory = directory;
    measure();
  }

  /** Asks the file system, so call it from no loop. */
  public void measure() {
    Path existing = directory;
    while (!existing.toFile().exists() && existing.getParent() != null) {
      existing = existing.getParent();
    }
    bytes = existing.toFile().getUsableSpace();
  }

  /** What a node of this role should tell a person, if it has less room than it wants. */
  public Optional<String> concern(Role role, long reserveBytes) {
    String harm =
        switch (role) {
          case LOG -> "A lane whose quorum needs this node refuses decisions as `disk_low`.";
          case BOARD, LEDGER, WATCH -> "The node halts once a write fails.";
          case GATEWAY, BANK -> "";
        };
    return Optional.of(
            "%s: it has less than %,d MiB free. %s Make room, but delete nothing in its data."
                .formatted(LOW_WORDS, reserveBytes >> 20, harm))
        .filter(_ -> bytes < reserveBytes && !harm.isEmpty());
  }

  public long bytes() {
    return bytes;
  }
}
