package org.tallyway.e2e;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/** Debian's nginx or HAProxy on its shipped file, in which only names, ports and paths change. */
final class ReverseProxy implements AutoCloseable {
  enum Program {
    NGINX,
    HAPROXY;

    Path file() {
      return Path.of("/usr/sbin", name().toLowerCase(Locale.ROOT));
    }
  }

  private final int port;
  private final Process process;

  /**
   * @param folder holds {@code public.pem} and {@code authority.pem}
   * @param port for engines. Workers get the next.
   */
  ReverseProxy(Program program, Path folder, Trust trust, int port)
      throws IOException, InterruptedException {
    assumeTrue(Files.isExecutable(program.file()), program.file() + " is not installed");
    this.port = port;
    String name = program == Program.NGINX ? "nginx.conf" : "haproxy.cfg";
    List<Node> logs = trust.nodes(Role.LOG);
    String text =
        Files.readString(Cluster.ROOT.resolve("packaging/proxy").resolve(name))
            .replace("/etc/tallyway-proxy", folder.toString())
            .replace("0.0.0.0:8443", "127.0.0.1:" + port)
            .replace("0.0.0.0:443", "127.0.0.1:" + (port + 1))
            .replace("127.0.0.1:7020", addressOf(trust.nodes(Role.WATCH).getFirst()))
            .replace("log-a.acme.example:7100", addressOf(logs.get(0)))
            .replace("log-b.acme.example:7100", addressOf(logs.get(1)))
            .replace("log-c.acme.example:7100", addressOf(logs.get(2)));
    Path file = folder.resolve(name);
    List<String> command =
        switch (program) {
          case NGINX -> {
            Files.writeString(file, text.replace("http {", "http {" + temporaryPathsIn(folder)));
            String alone = "daemon off; master_process off; pid " + folder.resolve("pid") + ";";
            yield List.of(
                program.file().toString(), "-e", "stderr", "-g", alone, "-c", file.toString());
          }
          case HAPROXY ->
              List.of(
                  program.file().toString(), "-db", "-f", Files.writeString(file, text).toString());
        };
    Path log = folder.resolve(name + ".log");
    process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    Web.until(program + " listens", () -> !process.isAlive() || listens());
    if (!process.isAlive()) {
      throw new AssertionError(Files.readString(log));
    }
  }

  private static String addressOf(Node node) {
    return "127.0.0.1:" + node.httpAddress().port();
  }

  private static String temporaryPathsIn(Path folder) {
    var paths = new StringBuilder();
    for (String kind : List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")) {
      paths.append(kind).append("_temp_path ").append(folder.resolve(kind)).append(';');
    }
    return paths.toString();
  }

  private boolean listens() {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  URI forEngines() {
    return URI.create("https://127.0.0.1:" + port);
  }

  URI forWorkers() {
    return URI.create("https://127.0.0.1:" + (port + 1));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
