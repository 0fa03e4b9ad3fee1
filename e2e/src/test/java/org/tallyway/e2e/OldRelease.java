package org.tallyway.e2e;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tallyway.sandbox.cluster.Shell;

/** An earlier release, built from this repository's history. The build is kept between runs. */
enum OldRelease {
  V0_1_0("7a7aeed"),
  V0_4_0("3aa5269"),
  V0_5_0("f755dce");

  private final String commit;

  OldRelease(String commit) {
    this.commit = commit;
  }

  Path launcher() throws IOException, InterruptedException {
    Path home = Cluster.ROOT.resolve("e2e/target/release-" + commit);
    Path launcher = home.resolve("tallyway");
    if (!Files.exists(launcher)) {
      Files.createDirectories(home);
      String unpack = "git -C \"$1\" archive \"$2\" | tar -x";
      new Shell(Path.of("/bin/sh"), home)
          .run("-c", unpack, "sh", Cluster.ROOT.toString(), commit)
          .expect(0);
    }
    return launcher;
  }
}
