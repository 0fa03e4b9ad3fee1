package org.tallyway.watch.board;

import java.util.Optional;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.WindowRecord;

/**
 * Complains when the audit of a lane falls behind, whatever the cause. The operator then gains no
 * time by keeping entries back. For one loop.
 */
public final class Complainant {
  private final Prosecutor prosecutor;
  private final Timing timing;
  private boolean wasBehind;

  public Complainant(Prosecutor prosecutor, Timing timing) {
    this.prosecutor = prosecutor;
    this.timing = timing;
  }

  /**
   * @param lacked the first window that an audit waits for, and that can be complained of
   * @param withCounts whether its counts may be needed too, since it can be complained of only once
   */
  public void review(
      Optional<WindowRecord> lacked, boolean withCounts, ReachReport reach, Status status) {
    boolean isBehind =
        lacked.filter(its -> status.timeMs() - its.sealedAtMs() > timing.demandMs()).isPresent();
    // A watch that has just started gets a moment to catch up.
    if (isBehind && wasBehind && reach.pledged() && prosecutor.canDemand()) {
      prosecutor.complain(lacked.orElseThrow(), withCounts);
    }
    wasBehind = isBehind;
  }
}
