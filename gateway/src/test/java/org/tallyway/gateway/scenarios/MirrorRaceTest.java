package org.tallyway.gateway.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.gateway.Presented;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.bank.mirror.Awaited;
import org.tallyway.gateway.bank.mirror.MirrorProvider;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.SlotState;

/** An old system answers for an id, so it can call an attempt paid that its gateway gives back. */
class MirrorRaceTest {
  private static final String BANK = "bank-0";

  private final PaymentSide side = new PaymentSide(1);
  private final Receipt receipt = side.issue(Kind.PAY, BANK);
  private final Decision decision = receipt.open();
  private final NewsToLedger news =
      new NewsToLedger(
          BANK,
          side.outside,
          side.ledgerAs("news", Role.GATEWAY),
          side.stage.genesis,
          side.rejections);
  private final List<Line> lines = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPayoutIsCalledPaidOnlyIfTheLedgerHasItSo(boolean namesItsAttempt) {
    start();
    Line first = lines.get(0);
    Line second = lines.get(1);

    var _ = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(200));
    assertThat(first.questions).isOne();
    side.loopOf(0).pause();
    side.runFor(Duration.ofSeconds(5));
    int ofSweeps = second.questions;
    var again =
        new Presented(
            receipt.format(),
            namesItsAttempt ? OptionalLong.of(heldAttempt()) : OptionalLong.empty());
    CompletableFuture<List<PaymentReply>> asked =
        side.on(
            1,
            (core, done) ->
                core.payments().pay(List.of(again), Urgency.INSTANT, ResultSink.whole(1, done)));
    side.runFor(Duration.ofMillis(200));
    assertThat(second.questions).isGreaterThan(ofSweeps);

    side.loopOf(0).resume();
    first.answerAll(new HttpResult.Unknown("timed out"));
    side.runFor(Duration.ofSeconds(1));
    assertThat(outcome()).isEqualTo(PaymentOutcome.NOT_SENT);

    second.answerAll(paid());
    String told = PaymentSide.describe(side.clock.await(asked).getFirst().result());
    side.runFor(Duration.ofSeconds(30));
    assertThat(told).isIn("executed", "already_spent");
    assertThat(outcome()).isEqualTo(PaymentOutcome.PAID);
  }

  @Test
  void aPaymentThatHasReadExecutedStaysSo() {
    start();
    var _ = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(200));
    lines.get(2).answerAll(paid());
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.EXECUTED);

    lines.get(0).answerAll(new HttpResult.Unknown("timed out"));
    side.runFor(Duration.ofSeconds(1));
    assertThat(outcome()).isEqualTo(PaymentOutcome.PAID);
  }

  @ParameterizedTest
  @CsvSource({"returned, 0, RETURNED", "paid, 1, PAID"})
  void whatHasComeBackIsRecordedWithTheExecution(String word, long part, PaymentOutcome outcome) {
    start();
    lines.get(0).answerAll(answer(word, part));
    side.pay(0, receipt);
    side.runFor(Duration.ofSeconds(1));

    assertThat(report()).isEqualTo(PaymentReport.of(outcome, part, ""));
  }

  @Test
  void theLastReleasesLedgerIsSentNoReturnWithASettlement() {
    SameRelease.usePrevious();
    try {
      start();
      lines.get(0).answerAll(answer("returned", 0));
      side.pay(0, receipt);
      side.runFor(Duration.ofSeconds(1));

      assertThat(outcome()).isEqualTo(PaymentOutcome.PAID);
    } finally {
      SameRelease.useNewest();
    }
  }

  @Test
  void aPersonCanEndWhatTheOldSystemNeverPays() {
    start();
    lines.forEach(line -> line.answerAll(answer("pending", 0)));
    side.pay(0, receipt);
    side.runFor(Duration.ofMinutes(1));
    var ruling =
        new Settlement(SlotId.of(receipt.publicPart()), heldAttempt(), Settlement.Ending.REJECTED);

    CompletableFuture<String> answer =
        side.on(
            1,
            (core, done) ->
                core.inquiries().rule(ruling, true, "", _ -> done.accept("taken"), done));
    assertThat(side.clock.await(answer)).isEqualTo("taken");
    assertThat(outcome()).isEqualTo(PaymentOutcome.REJECTED);
  }

  private void start() {
    side.line(BANK).substitute = this::mirrorOn;
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofSeconds(1));
  }

  private long heldAttempt() {
    CompletableFuture<Optional<SlotState>> state =
        side.on(
            2, (core, done) -> core.world().ledger().look(SlotId.of(receipt.publicPart()), done));
    return ((SlotState.Held) side.clock.await(state).orElseThrow()).claim().attempt();
  }

  private PaymentOutcome outcome() {
    return report().outcome();
  }

  private PaymentReport report() {
    CompletableFuture<List<PaymentReport>> reports =
        side.on(
            2,
            (core, done) ->
                LedgerOutcomes.read(
                    core.world().ledger(), List.of(SlotId.of(receipt.publicPart())), done));
    return side.clock.await(reports).getFirst();
  }

  private Bank mirrorOn(Loop loop) {
    var line = new Line(loop);
    lines.add(line);
    var awaited = new Awaited(_ -> CompletableFuture.completedFuture(Optional.of(decision)));
    return new KeyedBank(
        loop,
        new MirrorProvider(
            line, URI.create("http://old"), BANK, () -> "", Set.of(Kind.PAY), awaited),
        new Standing(
            BANK,
            stoppingBeforeItTells(),
            () -> Double.POSITIVE_INFINITY,
            () -> OptionalLong.of(side.outside.utcMillis()),
            loop.nanoTime()),
        256);
  }

  /** As a gateway that stops before it has told of a return apart from the settlement. */
  private BankNews stoppingBeforeItTells() {
    return new BankNews() {
      @Override
      public void rejected(String reference, String code, String words) {
        news.rejected(reference, code, words);
      }

      @Override
      public void foundReturned(String reference, Return.Extent extent, String code) {
        news.foundReturned(reference, extent, code);
      }

      @Override
      public void returned(String reference, Return.Extent extent, String code, Runnable heard) {}
    };
  }

  private HttpResult paid() {
    return answer("paid", 0);
  }

  private HttpResult answer(String outcome, long part) {
    return results(
        "{'id': '%s', 'outcome': '%s', 'returned_minor': %s, 'amount_minor': %s, 'currency': '%s', 'account': '%s'}"
            .formatted(
                decision.id(),
                outcome,
                part,
                decision.amountMinor(),
                decision.currency(),
                decision.account()));
  }

  private static HttpResult results(String items) {
    byte[] body = ("{'results': [" + items + "]}").replace('\'', '"').getBytes(UTF_8);
    return new HttpResult.Answered(new Response(200, Map.of(), body));
  }

  /** One gateway's line to the old system. It holds each question until it is given an answer. */
  private static final class Line implements HttpClient {
    int questions;
    private final CompletableFuture<HttpResult> answer = new CompletableFuture<>();
    private final Loop loop;

    Line(Loop loop) {
      this.loop = loop;
    }

    void answerAll(HttpResult result) {
      answer.complete(result);
    }

    @Override
    public void send(Request request, Consumer<HttpResult> done) {
      if (Json.parse(request.body()).get("payouts").list().isEmpty()) {
        loop.execute(() -> done.accept(results("")));
      } else {
        questions++;
        var _ = answer.thenAcceptAsync(done, loop);
      }
    }

    @Override
    public void send(Request request, BooleanSupplier wanted, Consumer<HttpResult> done) {
      send(request, done);
    }

    @Override
    public Loop loop() {
      return loop;
    }

    @Override
    public void close() {}
  }
}
