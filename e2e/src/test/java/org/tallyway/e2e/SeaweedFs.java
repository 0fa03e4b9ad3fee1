package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.objects.S3Store;
import org.tallyway.objects.StoreUrl;

/** A real S3 server on loopback. A test that needs one is skipped unless TALLYWAY_WEED names it. */
final class SeaweedFs implements AutoCloseable {
  private static final List<String> PARTS = List.of("master", "volume", "filer", "s3");

  /** The build gives every test these credentials. */
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "dummy", "secretKey": "dummy"}]}]}""";

  private final Path folder;
  private final int firstPort;
  private final S3Store client;
  private Process server;

  /** It takes eight ports, and has its bucket on return. */
  SeaweedFs(Path folder, int firstPort) throws IOException, InterruptedException {
    assumeInstalled();
    this.folder = Files.createDirectories(folder);
    this.firstPort = firstPort;
    client = new S3Store(StoreUrl.parse(url()));
    server = launch();
  }

  static void assumeInstalled() {
    assumeTrue(System.getenv("TALLYWAY_WEED") != null, "TALLYWAY_WEED names no SeaweedFS");
  }

  String url() {
    return "http://127.0.0.1:" + portOf("s3") + "/history";
  }

  S3Store client() {
    return client;
  }

  /** Deletes every object whose key begins with that folder, behind the S3 API's back. */
  void lose(String keyFolder) {
    URI filer = URI.create("http://127.0.0.1:" + portOf("filer"));
    String path = "/buckets/history/" + keyFolder + "?recursive=true";
    assertThat(Web.call(filer, "DELETE", path, "", new byte[0]).status()).isEqualTo(204);
  }

  void restart() throws IOException, InterruptedException {
    server = launch();
  }

  void kill() {
    server.destroyForcibly().onExit().join();
  }

  private Process launch() throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getenv("TALLYWAY_WEED"),
                "-logtostderr",
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=100",
                "-filer.localSocket=" + folder.resolve("filer.sock"),
                "-s3",
                "-s3.ip.bind=127.0.0.1",
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + folder.resolve("s3.sock"),
                "-s3.config=" + Files.writeString(folder.resolve("s3.json"), IDENTITIES)));
    for (String part : PARTS) {
      command.add("-" + part + ".port=" + portOf(part));
      command.add("-" + part + ".port.grpc=" + (portOf(part) + 1));
    }
    Process started =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(started::destroyForcibly));
    Web.until("SeaweedFS has its bucket", () -> client.createBucketIfAbsent().join().isEmpty());
    return started;
  }

  private int portOf(String part) {
    return firstPort + 2 * PARTS.indexOf(part);
  }

  @Override
  public void close() {
    client.close();
    kill();
  }
}
