package org.tallyway.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Pattern;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;

/** A private file that replaces its target only once it is whole. */
final class Draft implements AutoCloseable {
  private static final int BEGINNING_BYTES = 256;

  private final Path target;
  private final Path draft;
  private Writer writer;

  Draft(Path target) throws IOException {
    this.target = target;
    Path directory = target.toAbsolutePath().getParent();
    if (directory == null
        || !Files.isDirectory(directory)
        || (Files.exists(target) && !Files.isRegularFile(target))) {
      throw new Failure(
          Exit.USAGE,
          "cannot write " + target,
          "Name an ordinary file, in a directory that exists.");
    }
    draft = Files.createTempFile(directory, ".tallyway", ".draft");
    draft.toFile().deleteOnExit();
    writer = Files.newBufferedWriter(draft, UTF_8);
  }

  /**
   * Refuses a target that is another kind of file, so that a mistyped name costs nobody one.
   *
   * @param beginning how every release has begun such a file
   */
  static Draft replacingOnly(Pattern beginning, Path target) throws IOException {
    if (Files.isRegularFile(target) && Files.size(target) > 0) {
      try (InputStream in = Files.newInputStream(target)) {
        if (!beginning.matcher(new String(in.readNBytes(BEGINNING_BYTES), UTF_8)).lookingAt()) {
          throw new Failure(
              Exit.USAGE, target + " exists, and is another kind of file", "Give another name.");
        }
      }
    }
    return new Draft(target);
  }

  Writer writer() {
    return writer;
  }

  /** Throws away what was written. */
  void restart() throws IOException {
    writer.close();
    writer = Files.newBufferedWriter(draft, UTF_8);
  }

  void copyTo(Writer out) throws IOException {
    writer.flush();
    try (Reader in = Files.newBufferedReader(draft, UTF_8)) {
      in.transferTo(out);
    }
  }

  void publish() throws IOException {
    writer.close();
    Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    writer.close();
    Files.deleteIfExists(draft);
  }
}
