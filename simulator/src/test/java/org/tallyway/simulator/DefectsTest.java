package org.tallyway.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.serve.ArchiveRoutes;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.marks.HeldMark;
import org.tallyway.client.board.marks.MarkCall;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.gateway.board.BoardView;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.simulator.Simulation.Defect;
import org.tallyway.simulator.clients.Forger;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;
import org.tallyway.simulator.cluster.Host;

/**
 * Each test plants a defect in a run without faults, and sees the check for it fail. None depends
 * on the seed.
 */
class DefectsTest {
  private static final long SEED = Long.getLong("seed", 1);

  @Test
  void withNoDefectNothingIsCaught() {
    assertThat(Simulation.runPlanted(SEED, Defect.NONE, _ -> {}).breaches()).isEmpty();
  }

  @Test
  void aReceiptForAWindowThatWasNeverConfirmedIsCaught() {
    assertCaught(
        Promise.WINDOW_FIRST,
        "in no window",
        lyingTo("engine", "/v1/decisions", DefectsTest::issuedEarly));
  }

  @Test
  void aLogThatStopsSealingIsCaught() {
    assertCaught(
        Promise.SEALED_IN_TIME,
        "the seal of every window",
        losing(BoardCalls.WRITE, 3, Integer.MAX_VALUE));
  }

  @Test
  void demandsThatGetNoAnswerAreCaught() {
    assertCaught(
        Promise.DEMANDS_MET,
        "an inclusion demand",
        losing(BoardCalls.ANSWER, 0, Integer.MAX_VALUE));
  }

  @Test
  void anHttpClientThatSendsTransfersAgainIsCaught() {
    assertCaught(
        Promise.PAID_ONCE,
        "executed twice",
        new Defect() {
          @Override
          public HttpClient http(String host, HttpClient client) {
            return around(
                client,
                (request, done) -> {
                  client.send(request, done);
                  if (request.path().endsWith("/transfers")) {
                    client.send(request);
                  }
                });
          }
        });
  }

  @Test
  void aLedgerThatGrantsASlotTwiceIsCaught() {
    assertCaught(Promise.PAID_ONCE, "executed twice", new GrantingTwice());
  }

  @Test
  void aClientThatRetriesWithoutTheKeyIsCaught() {
    assertCaught(
        Promise.PAID_ONCE,
        "executed twice",
        new Simulation.WithKeys() {
          @Override
          public HttpClient http(String host, HttpClient client) {
            return around(
                client,
                (request, done) ->
                    client.send(
                        request,
                        result -> {
                          if (request.path().endsWith("/orders")) {
                            client.send(
                                Request.post(
                                    request.server(),
                                    request.path(),
                                    request.body(),
                                    request.timeout()));
                          }
                          done.accept(result);
                        }));
          }
        });
  }

  @Test
  void aLedgerThatForgetsItsClaimsTogetherWithItsWitnessesAndTheBoardIsCaught() {
    assertCaught(Promise.PAID_ONCE, "executed twice", rollingBack(Role.LEDGER, Role.WATCH));
  }

  @Test
  void aShardThatStopsThoughNobodyRolledItBackOnPurposeIsCaught() {
    assertCaught(Promise.PROGRESS, "stopped with no rollback", rollingBack(Role.LEDGER));
  }

  static boolean pays(Request request) {
    return Set.of("/v1/payments", FrameAnswer.PATH).contains(request.path());
  }

  @Test
  void aLogThatNeverTakesAPayoutToAGatewayIsCaught() {
    assertCaught(
        Promise.PAYOUTS_FINISH,
        "the outcome of",
        new Defect() {
          @Override
          public HttpClient http(String host, HttpClient client) {
            return around(
                client,
                (request, done) -> {
                  if (!host.startsWith("log") || !pays(request)) {
                    client.send(request, done);
                  }
                });
          }
        });
  }

  @Test
  void aBoardThatForgetsCertifiedBlocksIsCaught() {
    assertCaught(Promise.BOARD_DURABLE, "are gone", rollingBack(Role.BOARD));
  }

  @Test
  void aBoardThatCertifiesTwoStatusesAtOneHeightIsCaught() {
    assertCaught(
        Promise.BOARD_DURABLE,
        "two statuses",
        lyingTo("gateway", BoardCalls.STATUS.path(), DefectsTest::forked));
  }

  @Test
  void aStatementThatLeavesAnEntryOutIsCaught() {
    assertCaught(
        Promise.WHOLE_HISTORY,
        "lacks",
        new Defect() {
          @Override
          public HttpClient http(String host, HttpClient client) {
            return amending(
                client,
                ArchivePaths.STATEMENTS,
                body -> {
                  var page = Decoder.parse(Json.parse(body).bytes("page"), StatementPage::decode);
                  var shorter =
                      new StatementPage(
                          page.certificate(),
                          page.lane(),
                          page.count(),
                          page.entries().stream().skip(1).toList());
                  return ArchiveRoutes.describe(shorter, 1).body();
                });
          }
        });
  }

  @Test
  void aSealedLeafThatOnlyAWatchKnowsOfIsCaught() {
    assertCaught(
        Promise.WHOLE_HISTORY,
        "counts other leaves",
        resigning(
            ArchivePaths.CENSUS,
            "census",
            Census::decodeSigned,
            its -> new Census(its.lane(), its.tag(), its.windows(), its.leaves() + 1, 1)));
  }

  @Test
  void aPaymentThatReadsAsCancelledOrUnsentOrForEverInDoubtIsCaught() {
    assertCaught(Promise.WHOLE_HISTORY, "being cancelled", saying(PaymentOutcome.CANCELLED));
    assertCaught(Promise.WHOLE_HISTORY, "being not_sent", saying(PaymentOutcome.NOT_SENT));
    assertCaught(Promise.WHOLE_HISTORY, "outcome of each", saying(PaymentOutcome.IN_DOUBT));
  }

  @Test
  void aGatewayThatTakesTheAuditForGrantedIsCaught() {
    assertCaught(
        Promise.AUDITED_BEFORE_TAKING,
        "was taken before",
        new Defect() {
          @Override
          public HttpClient http(String host, HttpClient client) {
            return host.startsWith("watch")
                ? amending(client, ArchivePaths.ENTRIES, _ -> new byte[0])
                : client;
          }

          @Override
          public BoardView outlook(BoardView boardView) {
            return (BoardView)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {BoardView.class},
                    (_, method, arguments) ->
                        method.getName().equals("audit")
                            ? BoardView.Audit.VOUCHED
                            : method.invoke(boardView, arguments));
          }
        });
  }

  @Test
  void aLateSealThatNoFaultExplainsIsCaught() {
    assertCaught(
        Promise.NO_HONEST_SLASH, "after only these outages", losing(BoardCalls.WRITE, 3, 36));
  }

  @Test
  void aGatewayThatNeverPaysIsCaught() {
    assertCaught(
        Promise.PROGRESS,
        "the payment of",
        new Defect() {
          @Override
          public HttpClient http(String host, HttpClient client) {
            return around(
                client,
                (request, done) -> {
                  if (!request.path().endsWith("/transfers")) {
                    client.send(request, done);
                  }
                });
          }
        });
  }

  @Test
  void aHaltThatAFutureSwallowsIsCaught() {
    assertCaught(
        Promise.NO_HALT,
        "planted",
        new Defect() {
          @Override
          public void plant(Cluster cluster) {
            CompletableFuture.runAsync(() -> Halt.check(false, "planted"), cluster.newLoop());
          }
        });
  }

  private static void assertCaught(Promise promise, String detail, Defect defect) {
    var trace = new ArrayList<String>();

    Simulation.Result result = Simulation.runPlanted(SEED, defect, trace::add);

    assertThat(result.breaches()).extracting(Journal.Breach::promise).contains(promise);
    assertThat(trace.stream().filter(line -> line.contains("BREACH of " + promise)))
        .anyMatch(line -> line.contains(detail));
  }

  /** The same results, with each receipt moved to a window that nobody has reserved. */
  private static byte[] issuedEarly(Deployment deployment, byte[] results) {
    String text = new String(results, UTF_8);
    for (JsonValue result : Json.parse(results).get("results").list()) {
      if (result.has("receipt")) {
        Receipt real = Receipt.parse(result.text("receipt"));
        var window =
            new ReservedWindow(
                0, 1000, Hash.ZERO, deployment.genesis().operator().signingKey(), 1, 0, 0);
        text =
            text.replace(
                real.format(),
                Forger.forge(
                        deployment,
                        real.open(),
                        window,
                        Windows.firstSlot(1000) + real.publicPart().slot() % 1000,
                        1)
                    .format());
      }
    }
    return text.getBytes(UTF_8);
  }

  /** The same reply, under a certificate for another block of that height. */
  private static byte[] forked(Deployment deployment, byte[] reply) {
    Certified<List<String>> real = BoardCalls.STATUS.answered().parse(reply);
    Status was = real.status();
    var other =
        new Status(
            was.height(),
            Hash.ZERO,
            was.timeMs(),
            was.utcMs(),
            was.standing(),
            was.bondNumber(),
            was.bond(),
            was.balancesHash(),
            was.keys(),
            was.lanes(),
            was.convictions(),
            was.notices(),
            was.openDemands());
    List<PartySignature> signatures =
        IntStream.range(0, Genesis.QUORUM)
            .mapToObj(
                party ->
                    new PartySignature(
                        party,
                        Deployment.BOARD_KEYS
                            .get(party)
                            .sign(other.signedBytes(deployment.genesis()))))
            .toList();
    return BoardCalls.STATUS
        .answered()
        .toBytes(new Certified<>(new Certificate(other, signatures), real.value()));
  }

  /** Changes what the hosts whose names start so are told at one path. */
  private static Defect lyingTo(
      String hosts, String path, BiFunction<Deployment, byte[], byte[]> lie) {
    return new Defect() {
      private @Nullable Deployment deployment;

      @Override
      public void plant(Cluster cluster) {
        deployment = cluster.deployment();
      }

      @Override
      public HttpClient http(String host, HttpClient client) {
        return host.startsWith(hosts)
            ? amending(client, path, body -> lie.apply(Objects.requireNonNull(deployment), body))
            : client;
      }
    };
  }

  private static Defect saying(PaymentOutcome outcome) {
    return resigning(
        ArchivePaths.OUTCOMES,
        "proof",
        Outcomes::decodeSigned,
        its ->
            new Outcomes(
                its.lane(),
                its.height(),
                its.timeMs(),
                its.items().stream().map(item -> new Outcomes.Item(item.leaf(), outcome)).toList(),
                its.pinning()));
  }

  /** The watches sign something else than they should. */
  private static <T extends Signable> Defect resigning(
      String path, String field, Function<Decoder, WatchWord<T>> read, UnaryOperator<T> change) {
    return lyingTo(
        "crowd",
        path,
        (deployment, body) -> {
          String honest = Json.parse(body).text(field);
          WatchWord<T> word = Decoder.parse(Bytes.fromBase64(honest).array(), read);
          Node signer =
              deployment.trust().nodes(Role.WATCH).stream()
                  .filter(node -> node.publicKey().equals(word.watch()))
                  .findFirst()
                  .orElseThrow();
          var lie =
              WatchWord.sign(
                  change.apply(word.message()), deployment.genesis(), deployment.keyOf(signer));
          return new String(body, UTF_8)
              .replace(honest, Bytes.wrap(lie.toBytes()).base64())
              .getBytes(UTF_8);
        });
  }

  /** Every client drops one kind of call to the board, between two times in seconds. */
  private static Defect losing(BoardCall<?, ?> lost, int from, int until) {
    return new Defect() {
      private boolean losing;

      @Override
      public void plant(Cluster cluster) {
        cluster.newLoop().schedule(Duration.ofSeconds(from), () -> losing = true);
        cluster.newLoop().schedule(Duration.ofSeconds(until), () -> losing = false);
      }

      @Override
      public BoardTransport board(String host, BoardTransport transport) {
        return (node, call, request, done) ->
            transport.send(node, call, losing && call.equals(lost) ? new byte[0] : request, done);
      }
    };
  }

  /** Whole groups go back to disks that are a second or two old, as if their syncs were lies. */
  private static Defect rollingBack(Role... roles) {
    return new Defect() {
      // The board keeps no marks, so all rests on the watches.
      @Override
      public Rpc rpc(String host, Rpc rpc) {
        byte[] none = new MarkCall.Reply(HeldMark.NOT_KEPT, Optional.empty()).toBytes();
        return new ReplyTap(
            rpc, (method, _, reply) -> method.equals(MarkCall.METHOD) ? none : reply);
      }

      @Override
      public void plant(Cluster cluster) {
        restartAt(1, cluster, Host::backUp);
        restartAt(5, cluster, host -> host.replaceDisk(true));
      }

      private void restartAt(int seconds, Cluster cluster, Consumer<Host> meanwhile) {
        cluster
            .newLoop()
            .schedule(
                Duration.ofSeconds(seconds),
                () -> {
                  for (Host host :
                      Stream.of(roles).flatMap(role -> cluster.group(role, 0).stream()).toList()) {
                    host.crash(false);
                    meanwhile.accept(host);
                    host.start();
                  }
                });
      }
    };
  }

  /** Changes the body of each 200 from the paths that start so. */
  private static HttpClient amending(HttpClient client, String path, UnaryOperator<byte[]> change) {
    return around(
        client,
        (request, done) ->
            client.send(
                request,
                result ->
                    done.accept(
                        request.path().startsWith(path)
                                && result instanceof HttpResult.Answered(Response response)
                                && response.status() == 200
                            ? new HttpResult.Answered(
                                new Response(
                                    200, response.headers(), change.apply(response.body())))
                            : result)));
  }

  static HttpClient around(HttpClient client, BiConsumer<Request, Consumer<HttpResult>> sender) {
    return new HttpClient() {
      @Override
      public void send(Request request, Consumer<HttpResult> done) {
        sender.accept(request, done);
      }

      @Override
      public Loop loop() {
        return client.loop();
      }

      @Override
      public void close() {}
    };
  }
}
