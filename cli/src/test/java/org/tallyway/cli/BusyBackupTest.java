package org.tallyway.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.cli.MainTest.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.replication.world.Disk;

class BusyBackupTest {
  /** Holds a data directory as a replica does, until its input ends. */
  static final class Holder {
    private Holder() {}

    static void main(String[] arguments) throws IOException {
      Runnable unlock = Disk.REAL.lock(Path.of(arguments[0]));
      System.out.println("held");
      System.in.readAllBytes();
      unlock.run();
    }
  }

  @Test
  void aReplicaThatRunsFromAnotherDirectoryIsNotCopiedAsIfStopped(@TempDir Path temporary)
      throws Exception {
    String dir = "--dir=" + temporary.resolve("all");
    String to = "--to=" + temporary.resolve("backup");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    Path data = temporary.resolve("all/parties/operator/data/log-0-0");
    for (String part : new String[] {"raft", "state"}) {
      Files.writeString(Files.createDirectory(data.resolve(part)).resolve("file"), "kept");
    }
    Process replica =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Holder.class.getName(),
                data.toString())
            .start();
    try (var _ = replica.getOutputStream()) {
      assertThat(replica.inputReader().readLine()).isEqualTo("held");
      assertThat(run(2, "backup", "log-0-0", to, dir)).contains("is in use");
    }
    replica.waitFor();

    run(0, "backup", "log-0-0", to, dir);
  }
}
