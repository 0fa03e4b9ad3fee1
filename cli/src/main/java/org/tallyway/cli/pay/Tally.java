package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.tallyway.cli.shell.Exit;

/** Counts result lines, and shows progress while standard error is a terminal. */
final class Tally {
  private static final long PROGRESS_NANOS = 500_000_000;
  private static final String REWRITE_LINE = "\r\033[K";

  private final PrintWriter err;
  private final boolean terminal = errorIsOnlyTerminal();
  private final Map<Ending, Long> counts = new EnumMap<>(Ending.class);
  private final long startedNanos = System.nanoTime();
  private long shownNanos = startedNanos;
  private long lines;

  Tally(PrintWriter err) {
    this.err = err;
  }

  void count(Ending ending) {
    counts.merge(ending, 1L, Long::sum);
    lines++;
  }

  void showProgress() {
    long now = System.nanoTime();
    if (terminal && now - shownNanos >= PROGRESS_NANOS) {
      shownNanos = now;
      err.printf(
          Locale.ROOT,
          "%s%s; %,.0f a second",
          REWRITE_LINE,
          this,
          lines * 1e9 / (double) (now - startedNanos));
      err.flush();
    }
  }

  /** Prints the summary, and returns the exit code that the lines earned. */
  Exit finish() {
    Exit exit = counts.keySet().stream().map(ending -> ending.exit).reduce(Exit.DONE, Exit::and);
    String next =
        switch (exit) {
          case UNKNOWN ->
              counts.containsKey(Ending.UNSETTLED) || counts.containsKey(Ending.PENDING)
                  ? " Run the same file again; nothing is done twice."
                  : "";
          case REFUSED, USAGE -> " Each line of the output says what became of it.";
          case CHEATED, DONE -> "";
        };
    if (counts.containsKey(Ending.NO_RECEIPT)) {
      next +=
          " No node was asked about the copied lines. Start again from the file that they came from; nothing is done twice.";
    }
    if (counts.containsKey(Ending.NEEDS_PERSON)) {
      next += " No rerun pays what waits for a person: see `tallyway payout --needs-person`.";
    }
    err.println((terminal ? REWRITE_LINE : "") + this + "." + next);
    return exit;
  }

  @Override
  public String toString() {
    return lines == 0
        ? "The input has no lines"
        : counts.entrySet().stream()
            .map(each -> String.format(Locale.ROOT, "%,d %s", each.getValue(), each.getKey().words))
            .collect(Collectors.joining(", "));
  }

  /** Java's console needs standard output to be the terminal, just when results are not there. */
  private static boolean errorIsOnlyTerminal() {
    return isTerminal(2) && !isTerminal(1);
  }

  private static boolean isTerminal(int descriptor) {
    try {
      String device = Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor)).toString();
      return device.startsWith("/dev/pts/") || device.startsWith("/dev/tty");
    } catch (IOException noProcFileSystem) {
      return false;
    }
  }
}
