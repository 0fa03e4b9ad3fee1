package org.tallyway.cli.doubts;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One run of the operator's upload program, which a later command can find with all that it has
 * started (journal/the-last-step-to-the-bank.md).
 *
 * <p>It runs below an {@link UploadKeeper}. In case that is killed, it also has a <em>mark</em>: a
 * random limit on file locks, which Linux does not enforce, and which descendants inherit.
 */
final class UploadProcess implements Closeable {
  /** The command's own output lists the files that were sent. */
  private static final String MARKED = "ulimit -S -x \"$0\"; exec \"$@\" >&2";

  private static final Pattern NOTE = Pattern.compile("([0-9]{1,18}) ([0-9]+)");

  /** A process's start is known only roughly, and the clock may have been set since. */
  private static final Duration SLACK = Duration.ofMinutes(1);

  private final long mark = ThreadLocalRandom.current().nextLong(1L << 40, 1L << 60);
  private final Process process;

  private boolean succeeded;

  /** It does nothing until {@link #begin}. */
  UploadProcess(Path program, Path file) throws IOException {
    this(program, file, Map.of());
  }

  /** With more variables than this process has. */
  UploadProcess(Path program, Path file, Map<String, String> environment) throws IOException {
    ProcessBuilder keeper =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Xmx32m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                UploadKeeper.class.getName(),
                "bash",
                "-c",
                MARKED,
                Long.toString(mark),
                program.toString(),
                file.toAbsolutePath().toString())
            .redirectError(Redirect.INHERIT);
    keeper.environment().putAll(environment);
    UploadKeeper.hideJavaOptions(keeper.environment());
    process = keeper.start();
  }

  /** A file that is fetched and then cannot be sent is left to a person. */
  static boolean canRun() throws IOException {
    var trial = new UploadProcess(Path.of("true"), Path.of(""));
    try (trial) {
      trial.begin();
    }
    return trial.succeeded();
  }

  /** What {@link #anyRunning} needs. */
  String note() {
    return process.pid() + " " + mark;
  }

  void begin() throws IOException {
    process.getOutputStream().write('\n');
  }

  /** Waits for the program to end. */
  @Override
  public void close() throws IOException {
    try {
      process.getOutputStream().close();
    } finally {
      try (BufferedReader said = process.inputReader()) {
        succeeded =
            said.lines().noneMatch(UploadKeeper.OUTLIVED::equals)
                && process.onExit().join().exitValue() == 0;
      }
    }
  }

  /** Only once it is closed. */
  boolean succeeded() {
    return succeeded;
  }

  /** The program of such a note, or any process that it has started. */
  static Optional<ProcessHandle> anyRunning(String note, Instant notedAt) {
    Matcher noted = NOTE.matcher(note);
    if (!noted.matches()) {
      return Optional.empty();
    }
    Pattern mark = Pattern.compile("Max file locks +" + noted.group(2) + " ");
    // One that began after the note has only been given the same number.
    return ProcessHandle.of(Long.parseLong(noted.group(1)))
        .filter(its -> its.info().startInstant().orElse(notedAt).isBefore(notedAt.plus(SLACK)))
        .filter(UploadProcess::runs)
        // A person who ended the keeper would leave the upload running.
        .map(keeper -> keeper.descendants().filter(UploadProcess::runs).findFirst().orElse(keeper))
        .or(() -> anyWith(mark))
        // A process may have started another and ended while the first list was being read.
        .or(() -> anyWith(mark));
  }

  private static Optional<ProcessHandle> anyWith(Pattern mark) {
    return ProcessHandle.allProcesses()
        .filter(each -> mark.matcher(limitsOf(each)).find() && runs(each))
        .findFirst();
  }

  /** One without a command line has ended, and a container may have nobody to collect it. */
  private static boolean runs(ProcessHandle process) {
    return process.info().commandLine().filter(line -> !line.isEmpty()).isPresent();
  }

  private static String limitsOf(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), "limits"));
    } catch (IOException ended) {
      return "";
    }
  }
}
