package org.tallyway.client.engine;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.tallyway.runtime.Loop;

/**
 * The frames of cash-outs that have yet to leave their gateways for the banks. No timeout tells a
 * slow gateway from a slow ledger, but a later frame that passes through another gateway does.
 */
final class UntakenFrames {
  /** The next frames then try other gateways, however light the load. */
  private static final long LATE_NANOS = Duration.ofMillis(250).toNanos();

  private static final Duration BEHIND_UNTIL_SHUNNED = Duration.ofMillis(100);
  private static final Duration BEHIND_UNTIL_GIVEN_UP = Duration.ofMillis(400);

  /** In times that the overtaking frame took. When all gateways are slow, none gains by a move. */
  private static final int SLACK = 2;

  private static final class Frame {
    final Server gateway;
    final Runnable giveUp;
    final long sentAt;
    boolean overtaken;

    Frame(Server gateway, Runnable giveUp) {
      this.gateway = gateway;
      this.giveUp = giveUp;
      sentAt = gateway.nanoTime();
    }
  }

  /** Told once that a frame is no longer waited for. */
  interface Ending {
    /** {@code passed} if its gateway could do its work on it. */
    void ended(boolean passed);
  }

  private final Set<Frame> inOrder = new LinkedHashSet<>();

  Ending add(Server gateway, Runnable giveUp) {
    var frame = new Frame(gateway, giveUp);
    inOrder.add(frame);
    return passed -> {
      if (passed) {
        overtakeThoseBefore(frame);
      }
      inOrder.remove(frame);
    };
  }

  /** Call it before a gateway is picked. */
  void review(long now) {
    for (Frame frame : inOrder) {
      if (now - frame.sentAt < LATE_NANOS) {
        return;
      }
      frame.gateway.fellBehind();
    }
  }

  private void overtakeThoseBefore(Frame passed) {
    Duration slack = Duration.ofNanos(SLACK * (passed.gateway.nanoTime() - passed.sentAt));
    for (Frame earlier : inOrder) {
      if (earlier.equals(passed)) {
        return;
      }
      if (!earlier.overtaken && !earlier.gateway.equals(passed.gateway)) {
        earlier.overtaken = true;
        ifStillUntaken(earlier, BEHIND_UNTIL_SHUNNED.plus(slack), earlier.gateway::shun);
        ifStillUntaken(earlier, BEHIND_UNTIL_GIVEN_UP.plus(slack), earlier.giveUp);
      }
    }
  }

  private void ifStillUntaken(Frame frame, Duration after, Runnable then) {
    Loop loop = frame.gateway.loop();
    loop.schedule(
        after,
        () -> {
          if (inOrder.contains(frame)) {
            then.run();
          }
        });
  }
}
