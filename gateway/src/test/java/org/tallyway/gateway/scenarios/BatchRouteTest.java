package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.GatewayRoutes;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.SimulatedHttp;

/** The log's frames and their answers, over simulated HTTP. */
class BatchRouteTest implements FrameAnswer.Listener {
  private final PaymentSide side = new PaymentSide(9);
  private final SimulatedHttp http = new SimulatedHttp(side.network);
  private final List<String> heard = new ArrayList<>();
  private final BitSet taken = new BitSet();
  private final Map<String, Integer> rooms = new HashMap<>();
  private Priority priority = Priority.INSTANT;
  private final List<Receipt> batch =
      side.stage.issue(
          Stream.of("bank-1", "bank-0", "unserved")
              .map(bank -> side.stage.decision(Kind.PAY, bank, "A1"))
              .toList());

  BatchRouteTest() {
    new GatewayRoutes(
            Map.of(side.loopOf(0), side.gateway(0)),
            List.of(),
            new LogKeys(http.client("gateway", side.outside), _ -> List.of(), () -> ""),
            new Metrics())
        .addTo(http.listen("gateway", side.loopOf(0)));
  }

  @ParameterizedTest
  @CsvSource({"10, true", "500, false"})
  void aLongQuestionIsLeftToALoopForBulkWork(int slots, boolean answered) {
    new GatewayRoutes(
            Map.of(side.loopOf(0), side.gateway(0), side.loopOf(1), side.gateway(1)),
            List.of(side.loopOf(1)),
            new LogKeys(http.client("two-loops", side.outside), _ -> List.of(), () -> ""),
            new Metrics())
        .addTo(http.listen("two-loops", side.loopOf(0)));
    String list = String.join(",", Collections.nCopies(slots, "{\"lane\": 0, \"slot\": 1}"));
    byte[] body = ("{\"slots\": [" + list + "]}").getBytes(StandardCharsets.UTF_8);
    side.loopOf(1).pause();

    CompletableFuture<HttpResult> answer =
        http.client("log", side.outside)
            .send(
                Request.post(
                    URI.create("http://two-loops"),
                    "/v1/payments/follow",
                    body,
                    Duration.ofSeconds(5)));
    side.runFor(Duration.ofMillis(500));
    assertThat(answer.isDone()).isEqualTo(answered);

    side.loopOf(1).resume();
    assertThat(((HttpResult.Answered) side.clock.await(answer)).response().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @EnumSource
  void eachResultComesOnceAndNoneWaitsForASlowerBank(Priority asked) {
    priority = asked;
    side.line("bank-1").transferDelay = Duration.ofSeconds(1);
    CompletableFuture<Integer> status = post(frame(true));
    side.runFor(Duration.ofMillis(200));
    assertThat(heard).containsExactlyInAnyOrder("1 executed", "2 wrong_bank");
    assertThat(taken.get(0)).isTrue();
    assertThat(side.clock.await(status)).isEqualTo(200);
    assertThat(heard).hasSize(3).endsWith("0 executed");
  }

  @ParameterizedTest
  @CsvSource({"1070, 2, 1070", "3000, 1, 1100"})
  void aSlowBanksBulkResultGathersForAnEighthOfItsTimeOrUntilTheLast(
      int otherBankMillis, int inFirstPart, long soonestMillis) {
    priority = Priority.BULK;
    side.line("bank-0").transferDelay = Duration.ofSeconds(1);
    side.line("bank-1").transferDelay = Duration.ofMillis(otherBankMillis);
    long began = side.clock.nanoTime();
    var _ = post(SentBatch.bytesOf(batch, at -> at < 2));

    assertThat(side.clock.runUntil(() -> !heard.isEmpty(), Duration.ofSeconds(2))).isTrue();

    assertThat(heard).hasSize(inFirstPart).contains("1 executed");
    assertThat(Duration.ofNanos(side.clock.nanoTime() - began).toMillis())
        .isBetween(soonestMillis, soonestMillis + 60);
  }

  @Test
  void aRequestOfSparseFramesIsAnsweredByFrameAndPositionWithEachBanksRoom() {
    priority = Priority.BULK;
    side.clock.await(post(SentBatch.bytesOf(batch, at -> at == 1)));
    side.runFor(Duration.ofSeconds(1));
    heard.clear();

    side.clock.await(
        post(
            BatchFrame.join(
                List.of(
                    SentBatch.bytesOf(batch, at -> at == 1),
                    SentBatch.bytesOf(batch, at -> at == 0)))));

    assertThat(heard).containsExactlyInAnyOrder("1 spent", "256 executed");
    assertThat(rooms).containsOnlyKeys("bank-0", "bank-1").doesNotContainValue(0);
  }

  @Test
  void aFrameThatIsCutChangedOrHasNothingToPayIsRefusedWhole() {
    byte[] changed = frame(true);
    changed[changed.length - 1] ^= 1;
    for (byte[] bad : List.of(changed, Arrays.copyOf(changed, 300), new byte[0], frame(false))) {
      assertThat(side.clock.await(post(bad))).isEqualTo(400);
    }
    assertThat(side.executed()).isEmpty();
  }

  @Test
  void aLogOfAnotherReleaseIsPaidNothing() {
    for (String scheme : List.of("Bearer ", "Tallyway-" + (SameRelease.PEER_VERSION + 1) + " ")) {
      assertThat(side.clock.await(post(frame(true), scheme))).isIn(401, 503);
    }
    assertThat(side.executed()).isEmpty();
  }

  private byte[] frame(boolean toPay) {
    return SentBatch.bytesOf(batch, _ -> toPay);
  }

  private CompletableFuture<Integer> post(byte[] frame) {
    return post(frame, SameRelease.scheme());
  }

  private CompletableFuture<Integer> post(byte[] frame, String scheme) {
    var status = new CompletableFuture<Integer>();
    var reader = new FrameAnswer.Reader(this);
    http.client("log", side.outside)
        .send(
            Request.post(
                    URI.create("http://gateway"), FrameAnswer.PATH, frame, Duration.ofSeconds(5))
                .withHeader("authorization", scheme)
                .withHeader(Request.PRIORITY_HEADER, Codes.of(priority)),
            () -> true,
            part -> reader.read(part.body()),
            result -> {
              Response last = ((HttpResult.Answered) result).response();
              if (last.status() == 200) {
                reader.read(last.body());
              }
              status.complete(last.status());
            });
    return status;
  }

  @Override
  public void executed(BitSet rows) {
    rows.stream().forEach(row -> heard.add(row + " executed"));
  }

  @Override
  public void spent(BitSet rows) {
    rows.stream().forEach(row -> heard.add(row + " spent"));
  }

  @Override
  public void replied(BitSet rows, PaymentReply reply) {
    var refusal = (PaymentResult.Refused) reply.result();
    rows.stream().forEach(row -> heard.add(row + " " + Codes.of(refusal.reason())));
  }

  @Override
  public void taken(BitSet rows) {
    taken.or(rows);
  }

  @Override
  public void room(String bank, int rows) {
    rooms.put(bank, rows);
  }

  @Override
  public void crowded() {
    heard.add("crowded");
  }
}
