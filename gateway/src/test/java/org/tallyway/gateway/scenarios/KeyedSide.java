package org.tallyway.gateway.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.HttpProvider;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.bank.BankRoutes;
import org.tallyway.sandbox.bank.Books;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedHttp;

/** A payment side whose first bank is the sandbox's own, over HTTP, with lines that can be cut. */
final class KeyedSide {
  static final String BANK = "bank-0";
  private static final URI URL = URI.create("http://bank");

  final PaymentSide side = new PaymentSide(1);

  /** While set, transfers wait here for their connection to open. */
  @Nullable List<Runnable> connecting;

  /** While set, transfers leave and never arrive. */
  boolean losesTransfers;

  /** While set, transfers arrive, and are answered 429 as if a proxy's copy had met the limit. */
  boolean limitsCopies;

  /** For the gateways that start from now on. */
  boolean neverResent = true;

  int requestsAtOnce = 256;

  int transfersSent;

  Duration boardAhead = Duration.ZERO;

  String rail = "keys";

  Optional<String> railAlias = Optional.empty();

  /** For the gateways that start from now on. */
  Duration keyLife;

  private final Books books = new Books(new MemoryAppendFile(), new MemoryKeyValue(), side.outside);
  private final SimulatedHttp http = new SimulatedHttp(side.network);
  final BankNews news =
      new NewsToLedger(
          BANK,
          side.outside,
          side.ledgerAs("news", Role.GATEWAY),
          side.stage.genesis,
          side.rejections);

  /**
   * @param perSecond the limit that the gateways are told of, between them
   */
  KeyedSide(Duration keyLife, double perSecond) {
    this(keyLife, perSecond, false);
  }

  private KeyedSide(Duration keyLife, double perSecond, boolean oneProcess) {
    var shared =
        new Standing(BANK, news, () -> perSecond, this::boardUtcMillis, side.clock.nanoTime());
    new BankRoutes(List.of(BANK), books, new MemoryAppendFile(), side.outside)
        .addTo(http.listen("bank", side.outside));
    this.keyLife = keyLife;
    side.line(BANK).substitute =
        loop -> {
          var terms = new Provider.Terms("keys", Kind.ALL, this.keyLife);
          var bank =
              new KeyedBank(
                  loop,
                  onRail(new HttpProvider(line(loop), URL, BANK, () -> "", terms, neverResent)),
                  oneProcess
                      ? shared
                      : new Standing(
                          BANK,
                          news,
                          () -> perSecond / PaymentSide.GATEWAYS,
                          this::boardUtcMillis,
                          loop.nanoTime()),
                  requestsAtOnce);
          loop.execute(bank::followReturns);
          return bank;
        };
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofSeconds(1));
  }

  /** The gateways share what the loops of one process do, the bank's limit above all. */
  static KeyedSide asLoopsOfOneGateway(double perSecond) {
    return new KeyedSide(Duration.ofDays(1), perSecond, true);
  }

  List<Receipt> issue(int count, String account) {
    return side.stage.issue(
        Stream.generate(() -> side.stage.decision(Kind.PAY, BANK, account)).limit(count).toList());
  }

  /** Sets the bank's terms from JSON fields, each after a comma, and gives its counts. */
  JsonValue setTerms(String fields) {
    return order("/v1/faults/keys", fields);
  }

  JsonValue order(String path, String fields) {
    byte[] body = ("{'bank': '" + BANK + "'" + fields + "}").replace('\'', '"').getBytes(UTF_8);
    var answer =
        (HttpResult.Answered)
            side.clock.await(
                http.client("test", side.outside)
                    .send(Request.post(URL, path, body, Duration.ofSeconds(1))));
    assertThat(answer.response().status()).isEqualTo(200);
    return Json.parse(answer.response().body());
  }

  private Provider onRail(Provider real) {
    return new Provider() {
      @Override
      public Terms terms() {
        return new Terms(rail, real.terms().kinds(), real.terms().keyLife());
      }

      @Override
      public Optional<String> railAlias() {
        return railAlias;
      }

      @Override
      public boolean isNeverResent() {
        return real.isNeverResent();
      }

      @Override
      public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
        real.send(transfer, mayLeave, done);
      }

      @Override
      public void lookUp(Attempt attempt, Consumer<Word> done) {
        real.lookUp(attempt, done);
      }

      @Override
      public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
        real.returns(cursor, done, failed);
      }
    };
  }

  private OptionalLong boardUtcMillis() {
    return OptionalLong.of(side.outside.utcMillis() + boardAhead.toMillis());
  }

  long executions() {
    return books.executionCount();
  }

  /** Sends a transfer as no gateway would. */
  Word sendDirectly(Transfer transfer) {
    var word = new CompletableFuture<Word>();
    new HttpProvider(
            line(side.outside),
            URL,
            BANK,
            () -> "",
            new Provider.Terms("", Set.of(), Duration.ZERO),
            true)
        .send(transfer, () -> true, word::complete);
    return side.clock.await(word);
  }

  private HttpClient line(Loop loop) {
    HttpClient real = http.client("gateway", loop);
    return new HttpClient() {
      @Override
      public void send(Request request, Consumer<HttpResult> done) {
        real.send(request, done);
      }

      @Override
      public void send(Request request, BooleanSupplier wanted, Consumer<HttpResult> done) {
        boolean transfer = request.method().equals("POST");
        transfersSent += transfer ? 1 : 0;
        Runnable leave =
            () -> {
              if (!wanted.getAsBoolean()) {
                loop.execute(() -> done.accept(new HttpResult.NotSent("withdrawn")));
              } else if (transfer && losesTransfers) {
                loop.execute(() -> done.accept(new HttpResult.Unknown("lost")));
              } else if (transfer && limitsCopies) {
                var limited = new HttpResult.Answered(new Response(429, Map.of(), new byte[0]));
                real.send(request, _ -> done.accept(limited));
              } else {
                real.send(request, done);
              }
            };
        if (transfer && connecting != null) {
          connecting.add(() -> loop.execute(leave));
        } else {
          leave.run();
        }
      }

      @Override
      public Loop loop() {
        return loop;
      }

      @Override
      public void close() {}
    };
  }
}
