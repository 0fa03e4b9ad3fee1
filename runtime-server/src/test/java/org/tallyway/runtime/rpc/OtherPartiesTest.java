package org.tallyway.runtime.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.tls.Tls;

/** What another party's certificate can make a node hold, on its peer port. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class OtherPartiesTest {
  private static final RpcMethod OWN = RpcMethod.of("own", Role.LOG);
  private static final RpcMethod SLOW = RpcMethod.of("slow", Role.WATCH);
  private static final RpcMethod ECHO = RpcMethod.of("echo", Role.BOARD);
  private static final long HALF_THE_HEAP = Runtime.getRuntime().maxMemory() / 2;

  private final List<Socket> sockets = new ArrayList<>();
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private TestDeployment deployment;
  private NodeContext log;

  @BeforeEach
  void start(@TempDir Path directory) {
    deployment = new TestDeployment(directory);
    log = deployment.start("log-0-a");
    log.rpc().serve(OWN, log.loop(), call -> call.reply(call.body()));
    log.rpc().serve(ECHO, log.loop(), call -> call.reply(call.body()));
    log.rpc().serve(SLOW, log.newLoop("slow"), _ -> over.join());
  }

  @AfterEach
  void stop() throws IOException {
    over.complete(null);
    for (Socket socket : sockets) {
      socket.close();
    }
    deployment.close();
  }

  @Test
  void aCallerThatLeavesItsRefusalsUnreadIsCutOff() throws Exception {
    OutputStream link = dialAsWatch();
    var calls = ByteBuffer.allocate(5000 * Frame.HEADER_BYTES);
    while (calls.hasRemaining()) {
      calls.put(header(0, OWN));
    }

    assertCutOff(
        () -> {
          for (long sent = 0; sent < 3L * Rpc.MAX_MESSAGE_BYTES; sent += calls.capacity()) {
            link.write(calls.array());
          }
        });
  }

  @Test
  void unfinishedFramesOnManyLinksShareOneBudget() {
    var piece = new byte[1 << 20];
    int pieces = (Rpc.MAX_MESSAGE_BYTES >> 20) - 4;
    List<OutputStream> links = new ArrayList<>();

    assertCutOff(
        () -> {
          for (long held = 0; held < HALF_THE_HEAP; held += (long) pieces * piece.length) {
            links.add(dialAsWatch());
            links.getLast().write(header(Rpc.MAX_MESSAGE_BYTES, OWN));
            for (int i = 0; i < pieces; i++) {
              links.getLast().write(piece);
              for (OutputStream alive : links) {
                alive.write(0);
              }
            }
          }
        });
  }

  @Test
  void callsThatWaitForABusyLoopAreCharged() throws Exception {
    OutputStream link = dialAsWatch();
    var body = new byte[1 << 20];

    assertCutOff(
        () -> {
          for (long sent = 0; sent < HALF_THE_HEAP; sent += body.length) {
            link.write(header(body.length, SLOW));
            link.write(body);
          }
        });
  }

  private interface Sending {
    void run() throws IOException, GeneralSecurityException;
  }

  /** A third party is served afterwards. */
  private void assertCutOff(Sending flood) {
    assertThatIOException().isThrownBy(flood::run);
    NodeContext board = deployment.start("board-0");
    var result = new CompletableFuture<RpcResult>();
    board
        .rpc()
        .connect("log-0-a", board.loop())
        .call(ECHO, new byte[1 << 20], Duration.ofMinutes(1), result::complete);
    assertThat(result.join()).isInstanceOf(RpcResult.Reply.class);
  }

  private OutputStream dialAsWatch() throws IOException, GeneralSecurityException {
    Address port = log.config().peerListen();
    var plain = new Socket(port.host(), port.port());
    sockets.add(plain);
    plain
        .getOutputStream()
        .write(ByteBuffer.allocate(12).put("TWRP".getBytes(UTF_8)).putInt(1).array());
    plain.getInputStream().skipNBytes(12);
    var tls = SSLContext.getInstance("TLS");
    tls.init(
        Tls.presenting(deployment.config("watch-0").credentials()).getKeyManagers(),
        new TrustManager[] {Tls.trusting(deployment.trust().authorities())},
        null);
    return tls.getSocketFactory()
        .createSocket(plain, port.host(), port.port(), true)
        .getOutputStream();
  }

  private static byte[] header(int length, RpcMethod method) {
    return ByteBuffer.allocate(Frame.HEADER_BYTES)
        .putInt(length)
        .put((byte) Frame.Kind.CALL.ordinal())
        .putInt(1)
        .putInt(method.id())
        .array();
  }
}
