package org.tallyway.sandbox.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Runs {@code tallyway} commands as processes, in one working directory. Safe from any thread. */
public final class Shell implements AutoCloseable {
  /** What a finished command left behind. */
  public record Output(List<String> arguments, int code, String out, String err) {
    /** This output, unless the command ended with another exit code. */
    public Output expect(int wanted) {
      if (code != wanted) {
        throw new ClusterException(
            "`tallyway %s` ended with %d, not %d:%n%s"
                .formatted(String.join(" ", arguments), code, wanted, (out + err).strip()),
            "Put that right, and try again.");
      }
      return this;
    }

    public JsonValue json() {
      return Json.parse(out.getBytes(UTF_8));
    }

    public List<JsonValue> jsonLines() {
      return out.lines().map(line -> Json.parse(line.getBytes(UTF_8))).toList();
    }
  }

  /** A command that may still be running. */
  public record Running(List<String> arguments, Process process, Path out, Path err) {
    public Output await() throws IOException, InterruptedException {
      int code = process.waitFor();
      return new Output(arguments, code, Files.readString(out), Files.readString(err));
    }
  }

  private static final int OUTCOME_UNKNOWN = 3;

  private final Path launcher;
  private final Path directory;
  private final List<Process> started = new ArrayList<>();
  private boolean closed;

  public Shell(Path launcher, Path directory) {
    this.launcher = launcher;
    this.directory = directory;
  }

  public Output run(String... arguments) throws IOException, InterruptedException {
    return run(List.of(arguments));
  }

  public Output run(List<String> arguments) throws IOException, InterruptedException {
    return start(arguments).await();
  }

  /** Runs a command that is safe to repeat, until it leaves no outcome open or time is up. */
  public Output runUntilKnown(Duration patience, String... arguments)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    Output output = run(arguments);
    while (output.code() == OUTCOME_UNKNOWN && System.nanoTime() - began < patience.toNanos()) {
      output = run(arguments);
    }
    return output;
  }

  public synchronized Running start(List<String> arguments) throws IOException {
    if (closed) {
      throw new ClusterException("interrupted", "Run the command again.");
    }
    Path out = Files.createTempFile(directory, ".command", ".out");
    Path err = Files.createTempFile(directory, ".command", ".err");
    Process process =
        new ProcessBuilder(
                Stream.concat(Stream.of(launcher.toString()), arguments.stream()).toList())
            .directory(directory.toFile())
            .redirectOutput(out.toFile())
            .redirectError(err.toFile())
            .start();
    started.add(process);
    process.getOutputStream().close();
    return new Running(arguments, process, out, err);
  }

  /** Kills the commands that are still running, with whatever they have started. */
  @Override
  public synchronized void close() {
    closed = true;
    for (Process process : started) {
      if (process.isAlive()) {
        List<ProcessHandle> children = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        children.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }
}
