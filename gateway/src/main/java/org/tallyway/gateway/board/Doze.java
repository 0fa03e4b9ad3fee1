package org.tallyway.gateway.board;

import java.time.Duration;
import java.util.function.IntSupplier;
import org.tallyway.runtime.Loop;

/**
 * Says when a gateway may follow the board and the watches slowly: it is one of many, and has had
 * no receipt for a while. Of hundreds, nearly all are idle (journal/idle-gateways.md). Any thread
 * may call.
 */
public final class Doze {
  /** A lane keeps so many warm. */
  private static final int MOST_AWAKE = 24;

  private static final Duration QUIET = Duration.ofSeconds(20);

  private volatile boolean used;
  private volatile boolean dozing;

  /** It is never on before this. */
  public void start(Loop loop, IntSupplier gateways) {
    loop.execute(() -> loop.every(QUIET, () -> review(gateways.getAsInt())));
  }

  public boolean isOn() {
    return dozing;
  }

  /** Notes work. If that ends a doze, {@code woken} runs before any other caller returns. */
  void end(Runnable woken) {
    if (!used) {
      wake(woken);
    }
  }

  private synchronized void wake(Runnable woken) {
    if (dozing) {
      dozing = false;
      woken.run();
    }
    used = true;
  }

  private synchronized void review(int gateways) {
    dozing = !used && gateways > MOST_AWAKE;
    used = false;
  }
}
