package org.tallyway.gateway.board;

import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Evidence;

/**
 * What one gateway knows of the board and the audit. Used on one loop, which its callbacks run on.
 * It may learn more between any two calls.
 */
public interface BoardView {
  /** The newest certified status, however old. */
  Optional<Status> status();

  /** Whether the status is under 15 s old. */
  boolean isFresh();

  /**
   * Whether a pinned watch has seen two histories of the board, so that no status proves a thing.
   */
  boolean hasForked();

  /** Whether that, or the watches have yet to be heard on it. Nobody is accused meanwhile. */
  boolean mayHaveForked();

  /**
   * Notes that there is work, and says whether all this is still as old as a {@link Doze} has left
   * it. {@link #refresh} waits until it is not.
   */
  default boolean isWaking() {
    return false;
  }

  /** See {@link Doze}. Asking wakes nothing. */
  default boolean isDozing() {
    return false;
  }

  /** Reads the status again, and soon says whether a newer one came. */
  void refresh(Consumer<Boolean> rose);

  Audit audit(int lane, long window);

  /** Files evidence against the operator, and keeps trying for a while. */
  void report(Evidence evidence);

  /** Whether the board has lately convicted on this evidence, as reported by this gateway. */
  boolean hasConvicted(Evidence evidence);

  /** Where a window stands with the pinned watches. */
  enum Audit {
    VOUCHED,
    /** Not audited yet, and the audit is under 10 minutes behind. */
    EXPECTED,
    /** Not audited yet, and the audit is further behind, or the gateway cannot tell. */
    OVERDUE,
    /** Audited, and not vouched for. */
    FAILED
  }
}
