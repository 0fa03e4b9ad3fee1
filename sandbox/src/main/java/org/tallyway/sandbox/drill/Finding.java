package org.tallyway.sandbox.drill;

import org.jspecify.annotations.Nullable;

/**
 * How a drill ended. The conviction has been verified offline.
 *
 * @param reporter the board account that was rewarded, if any
 * @param transfers what the banks executed, each of them once
 */
public record Finding(
    String cheat,
    String deed,
    String notice,
    String evidence,
    String offence,
    long window,
    long forfeited,
    @Nullable String reporter,
    int transfers) {

  /** A few lines for a newcomer. */
  public String story() {
    return """
        The operator   %s
        Who noticed    %s
        The evidence   %s
        The verdict    %s in window %d, certified by the board and verified offline.
        The cost       The whole bond of %d%s. It is suspended until it posts another.
        The banks      %d %s, and none made twice.\
        """
        .formatted(
            deed,
            notice,
            evidence,
            offence,
            window,
            forfeited,
            reporter == null ? "" : ", with 1% to '" + reporter + "' for reporting",
            transfers,
            transfers == 1 ? "transfer" : "transfers");
  }
}
