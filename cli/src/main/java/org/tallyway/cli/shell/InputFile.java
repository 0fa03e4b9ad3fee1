package org.tallyway.cli.shell;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that can be read more than once, even if it is named as a pipe or standard input. */
public class InputFile implements AutoCloseable {
  private final String name;
  private final Path path;
  private final boolean copied;

  public InputFile(String name) throws IOException {
    this.name = name.equals("-") ? "standard input" : name;
    if (Files.isDirectory(Path.of(name))) {
      throw new Failure(Exit.USAGE, name + " is a directory", "Name a file.");
    }
    copied = name.equals("-") || !Files.isRegularFile(Path.of(name));
    if (copied) {
      try (InputStream in = name.equals("-") ? System.in : Files.newInputStream(Path.of(name))) {
        path = Files.createTempFile("tallyway", ".input");
        path.toFile().deleteOnExit();
        try (OutputStream out = Files.newOutputStream(path)) {
          in.transferTo(out);
        }
      }
    } else {
      path = Path.of(name);
    }
  }

  /** What to call it in a message. */
  public final String name() {
    return name;
  }

  public final Path path() {
    return path;
  }

  @Override
  public final void close() throws IOException {
    if (copied) {
      Files.deleteIfExists(path);
    }
  }
}
