package org.tallyway.cli.board;

import java.util.List;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.window.Vouch;

/**
 * What a spare order waits for once its bond is lost, besides what any new bond does. It takes the
 * place of a person who finds and ends the cause, so it goes only after a stall that is over and
 * has harmed nothing. See journal/a-spare-bond-order.md.
 */
record SpareRule(SpareOrder spare, View view) {
  /** So one watch that lies cannot spend the spare, even while the others are down. */
  private static final int WATCHES_TO_BELIEVE = 2;

  /** What the rule looks at. Each call may block. */
  interface View {
    Status status() throws InterruptedException;

    List<Conviction> convictionsFrom(long first) throws InterruptedException;

    /** How many watches the trust file lists. */
    int watches();

    /** The checked vouches of each watch that answers. */
    List<List<Vouch>> vouches();

    /** Whether it has a leader, and most of its replicas are ready. */
    boolean isSound(int lane);
  }

  List<BondWait.Condition> conditions() {
    return List.of(this::otherOffence, this::openWindow, this::unsoundLane, this::unvouchedLane);
  }

  /** No wait mends this one, so it ends the command. */
  private Optional<String> otherOffence() throws InterruptedException {
    for (Conviction each : view.convictionsFrom(spare.convictions())) {
      if (each.charge().bond() >= spare.bond()
          && !(each.evidence() instanceof Evidence.MissedSeal)) {
        throw new Failure(
            Exit.REFUSED,
            "the spare was not sent, since the lost bond answers for more than a missed seal",
            "`GET /v1/convictions` at a board node names the offence. Find and end the cause, and then run `tallyway bond post`.");
      }
    }
    return Optional.empty();
  }

  private Optional<String> openWindow() throws InterruptedException {
    boolean sealed = view.status().lanes().stream().allMatch(lane -> lane.open().isEmpty());
    return Optional.of("The log has yet to seal its open windows.").filter(_ -> !sealed);
  }

  /** A lane that sealed in a good moment would miss its next seal too. */
  private Optional<String> unsoundLane() throws InterruptedException {
    int lanes = view.status().lanes().size();
    for (int lane = 0; lane < lanes; lane++) {
      if (!view.isSound(lane)) {
        return Optional.of("Lane %d has no leader with most replicas ready.".formatted(lane));
      }
    }
    return Optional.empty();
  }

  /** A window that the stall has lost would be demanded under the new bond. */
  private Optional<String> unvouchedLane() throws InterruptedException {
    Status status = view.status();
    List<List<Vouch>> watches = view.vouches();
    int needed = Math.clamp(view.watches(), 1, WATCHES_TO_BELIEVE);
    for (int number = 0; number < status.lanes().size(); number++) {
      int lane = number;
      long sealed = status.lane(lane).sealedWindows();
      long vouching =
          watches.stream()
              .filter(its -> its.stream().anyMatch(vouch -> clears(vouch, lane, sealed)))
              .count();
      if (sealed > 0 && vouching < needed) {
        return Optional.of(
            "The watches have yet to vouch for all of lane %d's windows.".formatted(lane));
      }
    }
    return Optional.empty();
  }

  /** Windows that were excluded before the spare was signed were the signer's to judge. */
  private boolean clears(Vouch vouch, int lane, long sealed) {
    long first = lane < spare.sealedWindows().size() ? spare.sealedWindows().get(lane) : 0;
    return vouch.lane() == lane
        && vouch.window() >= sealed - 1
        && vouch.excluded().stream().allMatch(span -> span.last() < first);
  }
}
