package org.tallyway.cli.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.runtime.text.Terminal;

/**
 * Finds the operator's program. A file that is fetched for one that cannot start needs a person.
 */
final class UploadProgram {
  /** Linux reads no more of a script's first line. */
  private static final int FIRST_LINE_BYTES = 256;

  private UploadProgram() {}

  static Path find(String program) throws IOException {
    Path file =
        runnable(program)
            .orElseThrow(
                () ->
                    new Failure(
                        Exit.USAGE,
                        "there is no program '" + program + "' that can be run",
                        "Give --send one program, and put any arguments in a script."));
    String line = firstLineOf(file);
    if (line.startsWith("\uFEFF#!") || (line.startsWith("#!") && line.endsWith("\r"))) {
      throw new Failure(
          Exit.USAGE,
          file + " has Windows line ends or a byte-order mark, so its interpreter is not found",
          "Nothing was fetched. Save it with Unix line ends, as UTF-8 with no mark.");
    }
    for (String interpreter : interpretersIn(line)) {
      if (runnable(interpreter).isEmpty()) {
        throw new Failure(
            Exit.USAGE,
            file + " needs '" + Terminal.printable(interpreter) + "', which cannot be run",
            "Nothing was fetched. Install that, or correct the script's first line.");
      }
    }
    return file.toAbsolutePath();
  }

  private static String firstLineOf(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      return "";
    }
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(FIRST_LINE_BYTES), UTF_8).split("\n", 2)[0];
    }
  }

  private static List<String> interpretersIn(String line) {
    String[] words =
        line.startsWith("#!") ? line.substring(2).strip().split("[ \t]+", 2) : new String[] {""};
    if (words[0].isEmpty()) {
      return List.of();
    }
    // The kernel searches no path. To env, all the rest is one name, unless an option splits it.
    String first = words[0].contains("/") ? words[0] : "./" + words[0];
    return first.endsWith("/env") && words.length > 1 && !words[1].startsWith("-")
        ? List.of(first, words[1])
        : List.of(first);
  }

  private static Optional<Path> runnable(String program) {
    Stream<Path> places =
        program.contains("/")
            ? Stream.of(Path.of(program))
            : Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .map(folder -> Path.of(folder, program));
    return places.filter(file -> Files.isRegularFile(file) && Files.isExecutable(file)).findFirst();
  }
}
