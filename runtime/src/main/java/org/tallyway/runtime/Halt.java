package org.tallyway.runtime;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stops the process when going on could give a wrong answer: a failed sync, or an impossible state.
 *
 * <p>In a node's process, which calls {@link #install}, it stops on the spot, so that no handler or
 * future can swallow the failure. In a test or a library it throws {@link Halted}.
 */
public final class Halt {
  /** The exit code of a halted process: EX_SOFTWARE of sysexits.h. */
  public static final int EXIT_CODE = 70;

  private static volatile boolean installed;
  private static volatile Predicate<Halted> excused = _ -> false;

  /** What stands in for a halt where the process is not ours to stop. */
  public static final class Halted extends Error {
    private static final long serialVersionUID = 1;

    private Halted(String why, @Nullable Throwable cause) {
      super(why, cause);
    }
  }

  private Halt() {}

  /** Makes every halt, and every uncaught exception on any thread, stop this process. */
  public static void install() {
    installed = true;
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          throw because("thread " + thread.getName() + " failed", failure);
        });
  }

  /**
   * Lets work that touches none of the node's state fail without stopping the process. The judge is
   * asked on the failing thread, where the halt is then only thrown.
   */
  public static void excuseIf(Predicate<Halted> judge) {
    excused = judge;
  }

  /** Halts unless the invariant holds. */
  public static void check(boolean invariant, String otherwise) {
    if (!invariant) {
      throw because(otherwise);
    }
  }

  /** Halts. Write {@code throw Halt.because(...)}. */
  public static Halted because(String why) {
    return because(why, null);
  }

  /** Halts. Write {@code throw Halt.because(...)}. */
  public static Halted because(String why, @Nullable Throwable cause) {
    var halted = new Halted(why, cause);
    if (installed && !excused.test(halted)) {
      try {
        System.getLogger(Halt.class.getName()).log(System.Logger.Level.ERROR, "Halting", halted);
      } finally {
        Runtime.getRuntime().halt(EXIT_CODE);
      }
    }
    // A future may swallow what is thrown, and a simulation must still hear of it.
    System.getLogger(Halt.class.getName()).log(System.Logger.Level.DEBUG, why, halted);
    return halted;
  }
}
