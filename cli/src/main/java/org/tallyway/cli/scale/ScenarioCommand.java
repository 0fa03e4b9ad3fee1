package org.tallyway.cli.scale;

import java.io.IOException;
import java.nio.file.Path;
import org.tallyway.cli.local.ClusterOptions;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.sandbox.scale.Findings;
import org.tallyway.sandbox.scale.Site;
import picocli.CommandLine.Mixin;

/** A command that runs one scenario on a running local cluster, and prints what it found. */
abstract class ScenarioCommand extends Subcommand {
  @Mixin private ClusterOptions where = new ClusterOptions();

  abstract Findings runOn(Site site) throws IOException, InterruptedException;

  Path dir() {
    return where.dir();
  }

  @Override
  protected final Exit run() throws IOException, InterruptedException {
    try (var site = new Site(dir(), where.openAllMachines())) {
      Findings findings = runOn(site);
      printFields(findings);
      return findings.faults().isEmpty() ? Exit.DONE : Exit.REFUSED;
    } catch (InvalidException impossible) {
      throw new Failure(Exit.USAGE, String.valueOf(impossible.getMessage()), "Give other options.");
    }
  }

  /** Refuses an option that needs more entries than the preload kept. */
  static void requireKept(String option, long value, long most) {
    if (value > most) {
      throw new Failure(
          Exit.USAGE,
          option + " needs more entries than the log has",
          "Give " + most + " or fewer, or preload with a larger --leaves.");
    }
  }

  static void requirePositive(String option, long value) {
    if (value < 1) {
      throw new Failure(Exit.USAGE, option + " is out of range", "Give 1 or more.");
    }
  }
}
