package org.tallyway.cli.shell;

import java.nio.file.Path;

/** Where this copy of Tallyway lives. */
public final class Installation {
  private Installation() {}

  /** The script that starts this very build, whatever happens to the sources afterwards. */
  public static Path launcher() {
    String home = System.getProperty("tallyway.home");
    if (home == null) {
      throw new Failure(
          Exit.USAGE, "this command starts other processes", "Run it through the tallyway script.");
    }
    return Path.of(home, "bin", "tallyway");
  }
}
