package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.tls.Tls;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeadLimitTest {
  private static final String HEAD = "GET /a HTTP/1.1\r\nHost: a\r\n";

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 3", "true, 0", "true, 3"})
  void aHeadWithTooManyHeadersIsRefusedBeforeItEnds(
      boolean tls, int soundRequests, @TempDir Path directory)
      throws IOException, GeneralSecurityException {
    var deployment = new TestDeployment(directory);
    Address address = TestDeployment.freeAddress();
    var context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {Tls.trusting(deployment.trust().authorities())}, null);
    try (var loops = new EventLoops()) {
      var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
      server.routes().get("/a", Routes.Access.PUBLIC, call -> call.respond(Response.json(_ -> {})));
      server.listen(
          address,
          tls ? deployment.config("gateway-0").credentials() : null,
          List.of(loops.newLoop("server")));
      SocketFactory sockets = tls ? context.getSocketFactory() : SocketFactory.getDefault();
      try (Socket socket = sockets.createSocket(address.host(), address.port())) {
        socket.setSoTimeout(10_000);
        String sound = HEAD + "a:\r\n".repeat(90) + "\r\n";
        String endless = HEAD + "a:\r\n".repeat(300);
        var answers = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        for (int i = 0; i < soundRequests; i++) {
          socket.getOutputStream().write(sound.getBytes(UTF_8));
          assertThat(nextStatus(answers)).contains(" 200 ");
        }

        socket.getOutputStream().write(endless.getBytes(UTF_8));

        assertThat(nextStatus(answers)).contains(" 400 ");
      }
    }
  }

  private static String nextStatus(BufferedReader answers) {
    return answers.lines().filter(line -> line.contains("HTTP/1.")).findFirst().orElse("");
  }
}
