package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Token;

/** The shell blocks under "The transport" in the manual, on a host with only what that asks for. */
final class ManualsTransport {
  private static final String DELIVER = "cp \"$1\" \"$(mktemp -p delivered)\"";

  private final Cluster cluster;
  private final String bank;
  private final Path host;

  ManualsTransport(Cluster cluster, String bank) throws IOException {
    this.cluster = cluster;
    this.bank = bank;
    host = Files.createDirectory(cluster.file("transport"));
    var own = new PartyDirectory(host);
    PartyDirectory payer = PartyDirectory.holding(cluster.dir(), party -> party.token(Token.FETCH));
    Files.createDirectory(host.resolve("keys"));
    Files.createDirectory(host.resolve("delivered"));
    Files.copy(payer.trust(), own.trust());
    Files.copy(payer.token(Token.FETCH), own.token(Token.FETCH));
    program("tallyway", "exec '%s' \"$@\" --dir '%s'".formatted(Cluster.LAUNCHER, host));
  }

  boolean hasFileReady() {
    String[] ready = cluster.file(bank + "/ready").toFile().list();
    return ready != null && ready.length > 0;
  }

  /** Gives the exit code of one run, whose upload delivers and then exits as told. */
  int run(int uploadsExit) throws IOException, InterruptedException {
    return run(DELIVER + "; exit " + uploadsExit);
  }

  /** Has a run killed in the middle of an upload, which goes on until it is let finish. */
  void killDuringUpload() throws IOException, InterruptedException {
    var _ =
        run(
            "for _ in $(seq 100); do [ -s out/.lock ] || sleep 0.1; done; kill -9 $PPID; "
                + "while [ -e trust.json -a ! -e go ]; do sleep 0.1; done; "
                + DELIVER);
  }

  void letUploadFinish() throws IOException, InterruptedException {
    long pid = Long.parseLong(Files.readString(host.resolve("out/.lock")).split(" ", -1)[0]);
    Files.createFile(host.resolve("go"));
    Web.until(
        "the upload has ended",
        () -> ProcessHandle.of(pid).flatMap(its -> its.info().command()).isEmpty());
  }

  String output() throws IOException {
    return Files.readString(host.resolve("output"));
  }

  private int run(String upload) throws IOException, InterruptedException {
    // A running upload goes on reading its own script.
    Files.deleteIfExists(host.resolve("upload"));
    program("upload", upload);
    String manual = Files.readString(Cluster.ROOT.resolve("docs/bank-files.md"));
    String section = manual.split("\n## The transport\n", 2)[1].split("\n## ", 2)[0];
    List<String> blocks =
        Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
            .matcher(section)
            .results()
            .map(block -> block.group(1).replace("/run/eastbank", "out").replace("eastbank", bank))
            .toList();
    assertThat(blocks).isNotEmpty();
    var shell = new ProcessBuilder("bash", "-c", String.join("", blocks));
    shell.environment().merge("PATH", host.toString(), (usual, own) -> own + ":" + usual);
    return shell
        .directory(host.toFile())
        .redirectErrorStream(true)
        .redirectOutput(host.resolve("output").toFile())
        .start()
        .waitFor();
  }

  List<String> delivered() throws IOException {
    var texts = new ArrayList<String>();
    try (Stream<Path> files = Files.list(host.resolve("delivered"))) {
      for (Path file : files.toList()) {
        texts.add(Files.readString(file));
      }
    }
    return texts;
  }

  private void program(String name, String body) throws IOException {
    Files.setPosixFilePermissions(
        Files.writeString(host.resolve(name), "#!/bin/sh\n" + body + "\n"),
        PosixFilePermissions.fromString("rwx------"));
  }
}
