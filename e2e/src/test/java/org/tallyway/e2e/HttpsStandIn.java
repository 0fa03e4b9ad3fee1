package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** A server on loopback whose certificate is its own authority. It counts what reaches it. */
final class HttpsStandIn implements AutoCloseable {
  private static final String PASSWORD = "made-up";

  private final Path folder;
  private final HttpsServer server;
  private final AtomicInteger requests = new AtomicInteger();

  HttpsStandIn(Path folder) throws IOException, InterruptedException, GeneralSecurityException {
    this.folder = folder;
    keytool("-genkeypair -keyalg EC -dname CN=bank -ext san=ip:127.0.0.1");
    keytool("-exportcert -rfc -file authority.pem");
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(
        KeyStore.getInstance(folder.resolve("keys").toFile(), PASSWORD.toCharArray()),
        PASSWORD.toCharArray());
    var tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext(
        "/",
        call -> {
          requests.incrementAndGet();
          call.sendResponseHeaders(404, -1);
          call.close();
        });
    server.start();
  }

  Path authority() {
    return folder.resolve("authority.pem");
  }

  int requests() {
    return requests.get();
  }

  /** Runs {@code adapter check} against it. */
  void checkBy(Path command, Map<String, String> environment)
      throws IOException, InterruptedException {
    Files.setPosixFilePermissions(
        Files.writeString(folder.resolve("token"), "made-up\n"),
        PosixFilePermissions.fromString("rw-------"));
    String words =
        "adapter check https://127.0.0.1:%s --bank bank --token-file token --account A1"
            .formatted(server.getAddress().getPort());
    assertThat(run(command, words, environment)).isPositive();
  }

  private void keytool(String words) throws IOException, InterruptedException {
    Path keytool = Path.of(System.getProperty("java.home"), "bin", "keytool");
    assertThat(run(keytool, words + " -keystore keys -storepass " + PASSWORD, Map.of())).isZero();
  }

  private int run(Path program, String words, Map<String, String> environment)
      throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(program.toString()));
    command.addAll(List.of(words.split(" ", -1)));
    var process = new ProcessBuilder(command).directory(folder.toFile());
    process.environment().putAll(environment);
    return process
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("output").toFile())
        .start()
        .waitFor();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
