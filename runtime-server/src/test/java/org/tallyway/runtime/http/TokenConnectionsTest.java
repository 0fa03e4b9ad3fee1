package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.metrics.Metrics;

/** An engine that needs more connections than the node has descriptors. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TokenConnectionsTest {
  private static final int DESCRIPTORS = 64;
  private static final int PLACES = DESCRIPTORS / 4;
  private static final Response DONE = Response.json(200, new byte[1]);

  private final EventLoops loops = new EventLoops(DESCRIPTORS);
  private final Address address = TestDeployment.freeAddress();
  private final BlockingQueue<Exchange> arrived = new LinkedBlockingQueue<>();
  private final List<Exchange> waiting = new ArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();

  TokenConnectionsTest() throws IOException, InterruptedException {
    var server = new HttpServer(new Metrics(), 1000, _ -> _ -> true);
    server.routes().get("/pay", Routes.Access.TOKEN, arrived::add);
    server.routes().get("/freeze", Routes.Access.TOKEN, call -> call.respond(DONE));
    server.listen(address, null, List.of(loops.newLoop("server")));
    for (int i = 0; i < PLACES; i++) {
      var _ = ask("/pay");
      waiting.add(arrived.take());
    }
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    loops.close();
  }

  @Test
  void eachFurtherConnectionIsRefusedAndClosedAndTheOthersAreAnswered() throws IOException {
    for (int i = 0; i < 2 * DESCRIPTORS; i++) {
      assertThat(new String(ask("/pay").getInputStream().readAllBytes(), US_ASCII))
          .startsWith("HTTP/1.1 429")
          .contains("overloaded");
    }
    assertThat(arrived).isEmpty();

    waiting.forEach(call -> call.respond(DONE));

    for (Socket socket : sockets.subList(0, PLACES)) {
      assertThat(statusOf(socket)).isEqualTo("HTTP/1.1 200");
    }
  }

  @Test
  void anOrderWithTheSameTokenStillGetsIn() throws IOException {
    assertThat(statusOf(ask("/freeze"))).isEqualTo("HTTP/1.1 200");

    assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void idleConnectionsMakeRoomOnceOneIsRefused() throws Exception {
    waiting.getLast().respond(DONE);
    Socket idle = sockets.getLast();
    assertThat(statusOf(ask("/pay"))).isEqualTo("HTTP/1.1 429");

    assertThat(new String(idle.getInputStream().readAllBytes(), US_ASCII))
        .startsWith("HTTP/1.1 200");

    // The place is free only once the loop has ended the close.
    assertThat(statusOf(ask("/none"))).isEqualTo("HTTP/1.1 404");
    Socket next = ask("/pay");
    arrived.take().respond(DONE);
    assertThat(statusOf(next)).isEqualTo("HTTP/1.1 200");
    assertThat(waiting.subList(0, PLACES - 1)).noneMatch(Exchange::isAbandoned);
  }

  private Socket ask(String path) throws IOException {
    var socket = new Socket(address.host(), address.port());
    sockets.add(socket);
    String head = "GET " + path + " HTTP/1.1\r\nHost: log\r\nAuthorization: Bearer any\r\n\r\n";
    socket.getOutputStream().write(head.getBytes(US_ASCII));
    return socket;
  }

  private static String statusOf(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
  }
}
