package org.tallyway.cli;

import java.io.PrintWriter;
import java.io.Writer;

/** The run from which Java builds its ahead-of-time cache: it loads what real runs will load. */
public final class Training {
  private Training() {}

  public static void main(String[] args) {
    PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
    Main.run(nowhere, nowhere, "--help");
    for (Commands.Entry entry : Commands.all()) {
      Main.run(nowhere, nowhere, entry.name(), "--help");
    }
  }
}
