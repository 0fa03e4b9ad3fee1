package org.tallyway.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.cli.MainTest.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.replication.world.Disk;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.sandbox.cluster.Throwaway;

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

  @Test
  void aWatchThatRunsFromAnotherDirectoryIsNotCopiedAsIfStopped(@TempDir Path temporary)
      throws Exception {
    String dir = "--dir=" + temporary.resolve("all");
    run(0, "init", "sandbox", "--hosts", "127.0.0.1", "--port", "" + Throwaway.freePorts(), dir);
    Path pack = temporary.resolve("pack");
    run(0, "init", "pack", "watch-0", "--out=" + pack, dir);
    Path party =
        PartyDirectory.all(temporary.resolve("all")).stream()
            .filter(each -> Files.exists(each.settings("watch-0")))
            .findAny()
            .orElseThrow()
            .root();
    Files.createSymbolicLink(pack.resolve("data"), Files.createDirectories(party.resolve("data")));
    var command =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "watch-0",
            "--dir=" + pack);
    Process watch = command.redirectErrorStream(true).start();
    try {
      assertThat(watch.inputReader().lines().anyMatch(line -> line.contains("is serving")))
          .isTrue();

      assertThat(run(2, "backup", "watch-0", "--to=" + temporary.resolve("backup"), dir))
          .contains("is in use");
    } finally {
      watch.destroyForcibly().waitFor();
    }
  }

  @Test
  void whatAVolumeKeepsAtItsRootIsNotCopied(@TempDir Path temporary) throws IOException {
    String dir = "--dir=" + temporary.resolve("all");
    run(0, "init", "sandbox", "--hosts", "a.invalid", dir);
    Path data = temporary.resolve("all/parties/operator/data/log-0-0");
    for (String part : new String[] {"raft", "state", "lost+found", "raft/lost+found"}) {
      Files.writeString(Files.createDirectory(data.resolve(part)).resolve("file"), "kept");
    }
    Files.setPosixFilePermissions(data.resolve("lost+found"), Set.of());
    Path backup = temporary.resolve("backup");

    assertThat(run(0, "backup", "log-0-0", "--to=" + backup, dir)).contains("Copied 2 files");
  }
}
