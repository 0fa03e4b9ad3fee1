package org.tallyway.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.tallyway.protocol.wire.InvalidException;

/** Helpers for tests about what is accepted and what is refused. */
public final class Verdicts {
  private Verdicts() {}

  /** False on a refusal. Any other exception is a bug, and fails the test. */
  public static boolean accepts(Runnable check) {
    try {
      check.run();
      return true;
    } catch (InvalidException refused) {
      return false;
    }
  }

  /** Asserts that {@code check} accepts the bytes, and refuses them with any one byte changed. */
  public static void assertEveryByteCounts(byte[] bytes, Consumer<byte[]> check) {
    check.accept(bytes);
    for (int i = 0; i < bytes.length; i++) {
      byte[] changed = bytes.clone();
      changed[i] ^= (byte) (1 << (i % 8));
      assertThat(accepts(() -> check.accept(changed))).as("byte %d changed", i).isFalse();
    }
  }
}
