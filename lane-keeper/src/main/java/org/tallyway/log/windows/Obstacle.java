package org.tallyway.log.windows;

import org.tallyway.client.log.DecisionResult.Delay;

/** Why a lane's leader gives out no slots. */
public enum Obstacle {
  NO_WINDOW(Delay.NO_WINDOW, "The board has confirmed no window that can still be used."),
  PAUSED(Delay.NO_WINDOW, "The log is paused. The operator runs `tallyway resume` to go on."),
  STOPPING(Delay.NO_WINDOW, "A replica that the lane's quorum needs is stopping."),
  NO_KEY(Delay.NO_WINDOW, "This node lacks the signing key that the board names."),
  FOUNDED_AGAIN(
      Delay.NO_WINDOW,
      "The lane was founded a second time, as from kept first packs: the board has windows that it"
          + " never reserved. Stop all of its nodes, and bring back their earlier disks."),
  SUPERSEDED(
      Delay.NO_WINDOW,
      "Another copy of this lane has gone ahead on the board, so this one issues and seals nothing."
          + " Stop these nodes, and keep that copy running."),
  OTHER_HISTORY(
      Delay.NO_WINDOW,
      "The board certifies another history than this lane has followed, so no new receipt could be"
          + " proved. If the board was restored, see docs/operating/disasters.md."),
  UNSURE(
      Delay.NO_WINDOW,
      "The lane has started without one replica, and the ledger has not confirmed that the others"
          + " lack no payment. The operator sees more in `tallyway status`."),
  SUSPENDED(Delay.SUSPENDED, "The operator is suspended until it posts a new bond."),
  DISK_LOW(Delay.DISK_LOW, "The log's disks are nearly full."),
  HEAP_LOW(
      Delay.NO_WINDOW,
      "The log's heap has no room for more accounts. The operator raises -Xmx and restarts each replica."),
  DAMAGED(Delay.NO_WINDOW, "The lane's quorum needs a replica whose files are damaged.");

  private final Delay reason;
  private final String detail;

  Obstacle(Delay reason, String detail) {
    this.reason = reason;
    this.detail = detail;
  }

  public Delay reason() {
    return reason;
  }

  public String detail() {
    return detail;
  }
}
