package org.tallyway.e2e.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.sandbox.cluster.Shell;

/**
 * The files of a stopped cluster, as scripts/freeze-data packed them, with the receipts and proofs
 * that it gave out. Its keys are for tests only.
 */
public final class Frozen {
  private static final Path PACKS =
      Path.of(System.getProperty("tallyway.root"), "e2e/src/test/frozen");

  private Frozen() {}

  /** Oldest first. */
  public static List<Path> packs() throws IOException {
    try (Stream<Path> files = Files.list(PACKS)) {
      return files.sorted().toList();
    }
  }

  public static void unpack(Path pack, Path into) throws IOException, InterruptedException {
    try (var tar = new Shell(Path.of("tar"), into)) {
      tar.run("--no-same-owner", "-xpzf", pack.toString()).expect(0);
    }
  }

  /** The files under a directory whose paths match. */
  public static List<Path> find(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().matches(".*/" + pattern)).sorted().toList();
    }
  }
}
