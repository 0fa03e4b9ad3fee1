package org.tallyway.cli.worker;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.saved.SavedItems;

/** A file that can be read more than once, even if it is named as a pipe or standard input. */
final class Input implements AutoCloseable {
  private final String name;
  private final Path path;
  private final boolean copied;

  Input(String name) throws IOException {
    this.name = name.equals("-") ? "standard input" : name;
    if (Files.isDirectory(Path.of(name))) {
      throw new Failure(Exit.USAGE, name + " is a directory", "Name a file.");
    }
    copied = name.equals("-") || !Files.isRegularFile(Path.of(name));
    if (copied) {
      try (InputStream in = name.equals("-") ? System.in : Files.newInputStream(Path.of(name))) {
        path = Files.createTempFile("tallyway", ".json");
        path.toFile().deleteOnExit();
        try (OutputStream out = Files.newOutputStream(path)) {
          in.transferTo(out);
        }
      }
    } else {
      path = Path.of(name);
    }
  }

  Path path() {
    return path;
  }

  /** Visits every item. A file with none, or one that stops being JSON, ends the command. */
  void forEach(SavedItems.Visitor visitor) throws IOException {
    var items = new AtomicLong();
    try {
      SavedItems.forEach(
          path,
          (item, line) -> {
            items.incrementAndGet();
            visitor.visit(item, line);
          });
    } catch (JsonProcessingException malformed) {
      String where =
          malformed.getLocation() == null ? "" : " at line " + malformed.getLocation().getLineNr();
      throw new Failure(
          Exit.USAGE,
          name + " is not valid JSON" + where + ", or repeats a field",
          "Give the file as Tallyway wrote it.");
    } catch (CharConversionException notText) {
      throw new Failure(Exit.USAGE, name + " is not text", "Give the file as Tallyway wrote it.");
    }
    if (items.get() == 0) {
      throw new Failure(Exit.USAGE, name + " holds no items", "Check that it is the right file.");
    }
  }

  @Override
  public void close() throws IOException {
    if (copied) {
      Files.deleteIfExists(path);
    }
  }
}
