package org.tallyway.e2e;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.Shell;

/** The release archive of this checkout. It is built once for all tests, by CI or on first use. */
final class Release {
  private static @Nullable String built = System.getProperty("tallyway.archive");

  private Release() {}

  /** Unpacks the archive in a new folder, and returns that folder. */
  static Path unpack(Path home) throws IOException, InterruptedException {
    String install = "tar -xzf \"$1\"/tallyway-*.tar.gz --strip-components=1";
    Files.createDirectory(home);
    new Shell(Path.of("/bin/sh"), home).run("-c", install, "sh", folder()).expect(0);
    return home;
  }

  static synchronized String folder() throws IOException, InterruptedException {
    if (built == null) {
      Path folder = Files.createDirectories(Cluster.ROOT.resolve("e2e/target/archive"));
      FileTrees.delete(folder);
      new Shell(Cluster.ROOT.resolve("scripts/release"), Files.createDirectory(folder))
          .run(".")
          .expect(0);
      built = folder.toString();
    }
    return built;
  }
}
