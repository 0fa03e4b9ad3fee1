package org.tallyway.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.cli.MainTest.run;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.brakes.Limits;
import org.tallyway.client.brakes.LimitsOrder;
import org.tallyway.client.payout.Particulars;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutPage;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.Resumed;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** What commands that can remove a protection ask of the log. */
@SuppressWarnings("NullAway.Init")
class NamedRemovalsTest {
  private static final String RESUME = "payout --resume --bank bank-3 --over-limit";

  @TempDir private Path dir;
  private HttpServer log;
  private volatile Limits limits = Limits.NONE;
  private final List<Payout> waiting = new CopyOnWriteArrayList<>();
  private final List<String> resumed = new CopyOnWriteArrayList<>();
  private final List<String> reasons = new CopyOnWriteArrayList<>();
  private volatile List<String> stores = List.of("https://one.example/log");

  @BeforeEach
  void start() throws IOException {
    Files.writeString(dir.resolve("token"), "t".repeat(43));
    log = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    log.createContext(
        "/",
        exchange -> {
          byte[] asked = exchange.getRequestBody().readAllBytes();
          if (asked.length > 0 && namesOnlyStopped(Json.parse(asked))) {
            byte[] refusal = new Problem(409, "conflict", "A stop covers it.").response().body();
            exchange.sendResponseHeaders(409, refusal.length);
            exchange.getResponseBody().write(refusal);
            exchange.close();
            return;
          }
          byte[] answer =
              Json.object(
                  answer(
                      exchange.getRequestURI().getPath(),
                      Optional.of(asked).filter(body -> body.length > 0).map(Json::parse)));
          exchange.sendResponseHeaders(200, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    log.start();
  }

  @AfterEach
  void stop() {
    log.stop(0);
  }

  @Test
  void limitsChangesOnlyWhatItIsGiven() {
    order(0, "limits --per-payout EUR=50 --per-bank-hour EUR=200");

    assertThat(order(0, "limits --per-bank-hour EUR=900"))
        .contains("50.00 EUR for a payout, 900.00 EUR for", "Other currencies: every payout waits");
    assertThat(order(0, "limits --per-payout EUR=none --other-currencies"))
        .contains("EUR: no limit for a payout, 900.00 EUR for", "Other currencies: no limit");
    assertThat(order(0, "limits --per-payout USD=1"))
        .contains("900.00 EUR", "1.00 USD", "Other currencies: no limit");
    assertThat(order(0, "limits --no-other-currencies")).contains("900.00 EUR", "every payout");
    assertThat(order(2, "limits --per-payout USD=2 --per-payout USD=none")).contains("twice");
    assertThat(order(0, "limits --no-limits")).contains("no limits");
  }

  @Test
  void aBanksPayoutsAreShownFirstAndOnlyThoseShownAreResumed() {
    list("thief-1", "THIEF1", 49_900, 10, WaitReason.OVER_LIMIT);
    list("wage-1", "ANNA1", 60_000, 11, WaitReason.OVER_LIMIT);
    list("thief-2", "THIEF1", 49_900, 12, WaitReason.OVER_LIMIT);
    list("old", "BEN1", 100, 12, WaitReason.TOO_OLD);

    assertThat(order(1, RESUME))
        .containsSubsequence("3 payouts", "THIEF1  998.00 EUR in 2", "ANNA1  600.00 EUR in 1");
    assertThat(order(2, RESUME + " --except-account THEIF1")).contains("THEIF1");
    String chosen = RESUME + " --except-account THIEF1";
    String confirmation = confirmationIn(order(1, chosen));
    assertThat(confirmation).startsWith(" --count 1 --total EUR=600.00 --listing ");
    order(2, chosen + " --count 1 --total EUR=600");
    order(1, chosen + confirmation.replace("600.00", "600.01"));
    order(1, RESUME + confirmation);
    assertThat(resumed).isEmpty();

    list("late", "ANNA1", 100, 13, WaitReason.OVER_LIMIT);
    assertThat(order(0, chosen + confirmation)).contains("\"resumed\":1");
    assertThat(resumed).containsExactly("wage-1 at 11");
  }

  @Test
  void overridingALimitGivesTheLogItsReason() {
    list("bonus", "ANNA1", 90_000, 10, WaitReason.OVER_LIMIT);

    order(0, RESUME + " --reason FIN-2041" + confirmationIn(order(1, RESUME)));

    assertThat(reasons).containsExactly("FIN-2041");
  }

  @Test
  void anotherPayoutOfTheSameAmountDoesNotPassForOneThatWasShown() {
    list("shown", "ANNA1", 100, 10, WaitReason.OVER_LIMIT);
    String confirmation = confirmationIn(order(1, RESUME));
    waiting.clear();
    list("unseen", "THIEF1", 100, 10, WaitReason.OVER_LIMIT);

    assertThat(order(1, RESUME + confirmation)).contains("not what that listing showed");
    assertThat(resumed).isEmpty();
  }

  @Test
  void aSavedResultWithNoDateIsResumedAsABareId() throws IOException {
    Path saved = dir.resolve("results.jsonl");
    Files.writeString(
        saved,
        """
        {"id":"first","status":"pending","needs_person":true,"outcome_at_ms":0}
        {"id":"repeat","status":"pending","needs_person":true,"outcome_at_ms":7}
        """);

    order(0, "payout --resume " + saved);

    assertThat(resumed).containsExactly("first", "repeat at 7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestOfStoppedPayoutsKeepsNoLaterOneBack(boolean byBank) throws IOException {
    for (int i = 0; i < 2001; i++) {
      list((i / 1000 == 1 ? "stopped-" : "wage-") + i, "ANNA1", 100, 10, WaitReason.OVER_LIMIT);
    }
    Path saved = dir.resolve("waiting.jsonl");
    Files.write(
        saved,
        waiting.stream()
            .map(each -> "{\"id\":\"%s\",\"outcome_at_ms\":10}".formatted(each.id()))
            .toList());

    String said =
        order(1, byBank ? RESUME + confirmationIn(order(1, RESUME)) : "payout --resume " + saved);

    assertThat(resumed).hasSize(1001).endsWith("wage-2000 at 10");
    assertThat(said).contains(byBank ? "\"resumed\":1001" : "1001 were resumed");
  }

  private static boolean namesOnlyStopped(JsonValue order) {
    return order.has("ids")
        && order.list("ids", JsonValue::text).stream().allMatch(id -> id.startsWith("stopped-"));
  }

  @Test
  void aStoreIsLeftOutOnlyIfItIsNamed() {
    assertThat(order(1, "stores set https://two.example/log")).contains("https://one.example/log");
    assertThat(stores).containsExactly("https://one.example/log");

    order(0, "stores set https://one.example/log?profile=new https://two.example/log");
    order(0, "stores set https://two.example/log --remove https://one.example/log");
    assertThat(stores).containsExactly("https://two.example/log");
  }

  private static String confirmationIn(String shown) {
    return " "
        + shown.lines().filter(line -> line.contains("--listing")).findAny().orElseThrow().strip();
  }

  private void list(String id, String account, long amountMinor, long atMs, WaitReason reason) {
    var decision =
        new Decision(id, "w", Kind.PAY, amountMinor, "EUR", "bank-3", account, null, null, null);
    waiting.add(
        new Payout(
            id,
            0,
            waiting.size(),
            "",
            "",
            PaymentOutcome.NOT_SENT,
            true,
            Remarks.waiting(reason),
            new Particulars(Optional.of(decision), "engine", "", atMs, atMs),
            Optional.empty(),
            Optional.empty()));
  }

  private String order(int exit, String words) {
    return run(
        exit,
        Stream.concat(
                Stream.of(words.split(" ")),
                Stream.of(
                    "--dir=" + dir,
                    "--log=http://127.0.0.1:" + log.getAddress().getPort(),
                    "--token-file=" + dir.resolve("token")))
            .toArray(String[]::new));
  }

  private Json.Fields answer(String path, Optional<JsonValue> body) {
    return switch (path) {
      case "/v1/limits" -> {
        body.map(LimitsOrder::read)
            .ifPresent(order -> limits = limits.with(order.changesTo(limits)));
        yield limits::writeFields;
      }
      case "/v1/payouts" ->
          out -> new PayoutPage(List.copyOf(waiting), Optional.empty()).writeFields(out, 0);
      case "/v1/payouts/resume" -> {
        JsonValue order = body.orElseThrow();
        if (order.has("reason")) {
          reasons.add(order.text("reason"));
        }
        List<String> ids = order.list("ids", JsonValue::text);
        for (String id : ids) {
          boolean dated = order.has(PayoutQueries.SEEN) && order.get(PayoutQueries.SEEN).has(id);
          resumed.add(dated ? id + " at " + order.get(PayoutQueries.SEEN).number(id) : id);
        }
        yield new Resumed(ids.size(), List.of())::writeFields;
      }
      default -> {
        body.ifPresent(order -> stores = order.list("stores", JsonValue::text));
        yield out -> {
          out.writeNumberField("version", 1);
          Json.writeList(out, "stores", stores, (to, url) -> to.writeString(url));
        };
      }
    };
  }
}
