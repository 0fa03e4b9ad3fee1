package org.tallyway.runtime.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.TestDeployment;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Role;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class TlsRpcTest {
  private static final String LEDGER = "ledger-0-a";
  private static final RpcMethod CLAIM = RpcMethod.of("claim", Role.GATEWAY);
  private static final RpcMethod ANY = RpcMethod.of("any", Role.values());
  private static final Duration LONG = Duration.ofMinutes(5);

  private static TestDeployment deployment;

  @BeforeAll
  static void found(@TempDir Path directory) {
    deployment = new TestDeployment(directory);
  }

  @AfterEach
  void stop() {
    deployment.close();
  }

  @Test
  void theHandlerRunsOnItsOwnLoopAndKnowsItsCaller() {
    NodeContext ledger = deployment.start(LEDGER);
    Loop other = ledger.newLoop("other");
    ledger
        .rpc()
        .serve(
            CLAIM,
            other,
            call ->
                call.reply((call.caller() + call.callerRole() + other.inLoop()).getBytes(UTF_8)));

    assertThat(reply(call(dialFrom("gateway-0"), new byte[0])))
        .asString()
        .isEqualTo("gateway-0GATEWAYtrue");
  }

  @Test
  void smallAndLargeMessagesArriveWholeAndInOrder() {
    List<byte[]> received = new CopyOnWriteArrayList<>();
    serve(
        call -> {
          received.add(call.body());
          call.reply(call.body());
        });
    RpcPeer peer = dialFrom("gateway-0");
    var random = new Random(1);
    var sent = new ArrayList<byte[]>();
    for (int size : IntStream.range(0, 500).map(i -> i % 100 == 7 ? 1 << 20 : i * 50).toArray()) {
      sent.add(new byte[size]);
      random.nextBytes(sent.getLast());
      peer.send(CLAIM, sent.getLast());
    }
    sent.add(new byte[] {42});

    assertThat(reply(call(peer, sent.getLast()))).containsExactly(42);
    assertThat(received).containsExactlyElementsOf(sent);
  }

  @Test
  void partsOfAReplyArriveInOrderAndNoneAfterIt() {
    serve(
        call -> {
          call.replyInPart(new byte[] {1});
          call.replyInPart(new byte[] {2});
          call.reply(new byte[] {3});
          call.replyInPart(new byte[] {4});
        });
    RpcPeer peer = dialFrom("gateway-0");
    List<byte[]> parts = new CopyOnWriteArrayList<>();
    var ended = new CompletableFuture<RpcResult>();

    peer.callInParts(CLAIM, new byte[0], LONG, parts::add, ended::complete);

    assertThat(reply(ended)).containsExactly(3);
    assertThat(reply(call(peer, new byte[0]))).containsExactly(3);
    assertThat(parts).containsExactly(new byte[] {1}, new byte[] {2});
  }

  @Test
  void theOperatorsKeysOpenNothingOnTheLedger() {
    var served = new CompletableFuture<RpcRequest>();
    serve(served::complete);
    NodeContext log = deployment.start("log-0-a");
    RpcPeer posingAsGateway =
        new TlsRpc(
                Role.GATEWAY,
                log.loop(),
                null,
                log::trust,
                constant(deployment.issue("operator", "gateway-0")))
            .connect(LEDGER, log.loop());

    assertThat(call(log.rpc().connect(LEDGER, log.loop()), new byte[0]).join())
        .isEqualTo(new RpcResult.NotDone("a log node may not call claim"));
    assertThat(call(posingAsGateway, new byte[0]).join()).isInstanceOf(RpcResult.NotDone.class);
    assertThat(served).isNotDone();
  }

  @Test
  void anotherNodeAtTheAddressIsSentNothing() {
    var served = new CompletableFuture<RpcRequest>();
    NodeContext other = deployment.start("ledger-0-b");
    new TlsRpc(
            Role.LEDGER,
            other.loop(),
            deployment.config(LEDGER).peerListen(),
            other::trust,
            constant(other.config().credentials()))
        .serve(CLAIM, other.loop(), served::complete);

    assertThat(call(dialFrom("gateway-0"), new byte[0]).join().toString())
        .contains("NotDone", "answered in its place");
    assertThat(served).isNotDone();
  }

  @Test
  void aCallIsNotDoneBeforeTheNodeStartsAndUnknownWhenItDies() {
    RpcPeer peer = dialFrom("gateway-0");
    assertThat(call(peer, new byte[0]).join()).isInstanceOf(RpcResult.NotDone.class);

    var served = new CompletableFuture<RpcRequest>();
    NodeContext ledger = serve(served::complete);
    while (!peer.connected()) {
      LockSupport.parkNanos(1_000_000);
    }
    CompletableFuture<RpcResult> result = call(peer, new byte[0]);
    served.join();
    ledger.close();

    assertThat(result.join()).isInstanceOf(RpcResult.Unknown.class);
  }

  @Test
  void aFrozenNodeIsNoticedLongBeforeTheCallTimesOut() {
    var thaw = new CompletableFuture<Void>();
    serve(_ -> thaw.join());

    RpcResult result = call(dialFrom("gateway-0"), new byte[0]).join();
    thaw.complete(null);

    assertThat(result).isEqualTo(new RpcResult.Unknown(LEDGER + ": the peer fell silent"));
  }

  @Test
  void aCallThatTimedOutBeforeItWasSentNeverGoes() {
    List<Integer> received = new CopyOnWriteArrayList<>();
    NodeContext ledger =
        serve(
            call -> {
              received.add(call.body().length);
              call.reply(call.body());
            });
    var early = new CompletableFuture<RpcResult>();
    ledger.loop().execute(early::join);
    RpcPeer peer = dialFrom("gateway-0");

    peer.call(CLAIM, new byte[1], Duration.ofMillis(1), early::complete);
    reply(call(peer, new byte[2]));

    assertThat(early.join()).isInstanceOf(RpcResult.NotDone.class);
    assertThat(received).containsExactly(2);
  }

  /** A board node's transport greets everybody in the first version, as each older node does. */
  @ParameterizedTest
  @CsvSource({
    "gateway-0, ledger-0-a, false",
    "log-0-a, ledger-0-a, false",
    "ledger-0-b, ledger-0-a, false",
    "ledger-0-a, log-0-a, false",
    "watch-0, ledger-0-a, true",
    "board-1, board-0, true",
    "log-0-a, board-0, true",
    "ledger-0-a, board-0, true"
  })
  void anOlderCallerIsRefusedAndNamedUnlessAnotherPartyMayRunEitherEnd(
      String caller, String callee, boolean served) {
    NodeContext server = deployment.start(callee);
    server.rpc().serve(ANY, server.loop(), call -> call.reply(call.body()));
    NodeContext old = deployment.start(caller);
    RpcPeer peer =
        new TlsRpc(Role.BOARD, old.loop(), null, old::trust, constant(old.config().credentials()))
            .connect(callee, old.loop());
    var result = new CompletableFuture<RpcResult>();

    peer.call(ANY, new byte[0], LONG, result::complete);

    assertThat(result.join())
        .isInstanceOf(served ? RpcResult.Reply.class : RpcResult.NotDone.class);
    assertThat(((TlsRpc) server.rpc()).concerns())
        .hasSize(served ? 0 : 1)
        .allMatch(concern -> concern.startsWith(caller + " runs an older release"));
  }

  /** Release 0.4.0 hangs up on any version above 4, and earlier ones on that too. */
  @ParameterizedTest
  @CsvSource({
    "gateway-0, ledger-0-a, 6",
    "log-0-a, ledger-0-a, 6",
    "watch-0, ledger-0-a, 4",
    "board-1, board-0, 4",
    "log-0-a, board-0, 4",
    "ledger-0-a, board-0, 4"
  })
  void aCallerGreetsAsRelease040WhereAnotherPartyMayRunEitherEnd(
      String caller, String callee, int version) throws IOException {
    NodeContext dialler = deployment.start(caller);
    int port = deployment.config(callee).peerListen().port();
    try (var old = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      var result = call(dialler.rpc().connect(callee, dialler.loop()), new byte[0]);
      try (Socket socket = old.accept()) {
        assertThat(ByteBuffer.wrap(socket.getInputStream().readNBytes(12)).getInt(4))
            .isEqualTo(version);
      }

      assertThat(result.join().toString()).contains("NotDone", "may run an older release");
    }
  }

  private static NodeContext serve(Consumer<RpcRequest> handler) {
    NodeContext ledger = deployment.start(LEDGER);
    ledger.rpc().serve(CLAIM, ledger.loop(), handler);
    return ledger;
  }

  private static RpcPeer dialFrom(String caller) {
    NodeContext context = deployment.start(caller);
    return context.rpc().connect(LEDGER, context.loop());
  }

  private static CompletableFuture<RpcResult> call(RpcPeer peer, byte[] body) {
    var result = new CompletableFuture<RpcResult>();
    peer.call(CLAIM, body, LONG, result::complete);
    return result;
  }

  private static byte[] reply(CompletableFuture<RpcResult> result) {
    assertThat(result.join()).isInstanceOf(RpcResult.Reply.class);
    return ((RpcResult.Reply) result.join()).body();
  }

  private static Supplier<Credentials> constant(Credentials credentials) {
    return () -> credentials;
  }
}
