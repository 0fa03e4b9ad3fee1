package org.tallyway.gateway.bank.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;

class MirrorProviderTest {
  private static final String SAME =
      "\"amount_minor\": 100, \"currency\": \"EUR\", \"account\": \"de 89\"";
  private static final String PAID = "\"outcome\": \"paid\", " + SAME;

  private final SimulatedClock clock = new SimulatedClock();
  private final Map<String, String> old = new HashMap<>();
  private final List<String> readFromLog = new ArrayList<>();
  private final ScriptedHttp http = new ScriptedHttp(clock.newLoop(), this::oldSystem);
  private final MirrorProvider mirror = gateway();
  private boolean isDown;

  @Test
  void itReportsWhatTheOldSystemDid() {
    old.put("paid", PAID);
    old.put("back", "\"outcome\": \"returned\", " + SAME);
    old.put("closed", "\"outcome\": \"rejected\", \"code\": \"AC04\", " + SAME);
    old.put("no-funds", "\"outcome\": \"rejected\", \"code\": \"AM04\", " + SAME);

    assertThat(send("paid", "back", "closed", "no-funds", "unheard-of"))
        .containsExactly(
            new Word.Executed(),
            new Word.Returned(),
            new Word.Rejected("AC04", "", true),
            new Word.Rejected(MirrorProvider.FAILED, "AM04", true),
            new Word.Pending());
    assertThat(http.posts())
        .extracting(Request::path)
        .containsExactly("/v1/banks/mirror-old/lookups");
  }

  @ParameterizedTest
  @ValueSource(strings = {"100>101", "EUR>USD", "de 89>DE88"})
  void anOutcomeOfAnotherPaymentSettlesNothing(String change) {
    old.put("a", PAID.replace(change.split(">", -1)[0], change.split(">", -1)[1]));

    assertThat(send("a")).containsExactly(new Word.Pending());
  }

  @Test
  void itPassesOnAllThatCameBack() {
    old.put("part", PAID + ", \"returned_minor\": 30");
    old.put("none", PAID + ", \"returned_minor\": 0");
    old.put("coded", "\"outcome\": \"returned\", \"code\": \"AC04\", " + SAME);

    assertThat(send("part", "none", "coded"))
        .containsExactly(
            Word.Returned.inPart(30, 100, ""),
            new Word.Executed(),
            new Word.Returned(Return.WHOLE, "AC04"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"EUR>eur", "EUR> EUR ", "de 89>de\u00a089", "de 89>'DE89", "paid>Paid "})
  void itReadsACellAsAnImportDoes(String change) {
    old.put("a", PAID.replace(change.split(">", -1)[0], change.split(">", -1)[1]));

    assertThat(send("a")).containsExactly(new Word.Executed());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"outcome\": \"paid\"",
        "\"outcome\": \"done\", " + SAME,
        "\"outcome\": null",
        PAID + ", \"returned_minor\": 101",
        PAID + ", \"returned_minor\": \"30\"",
        "\"outcome\": \"paid\", \"amount_minor\": 100, \"currency\": \"EUR\", \"account\": \"1.2E+11\""
      })
  void aResultThatCannotBeReadWaitsAloneAndIsNamed(String fields) {
    old.putAll(Map.of("a", PAID, "odd", fields, "z", PAID));

    assertThat(send("a", "odd", "z"))
        .containsExactly(new Word.Executed(), new Word.Pending(), new Word.Executed());
    assertThat(mirror.concern()).get().asString().contains("mirror-old", "1 of", "such as odd");
    old.put("odd", PAID);
    clock.runFor(Duration.ofSeconds(2));
    assertThat(lookUp(mirror, "odd")).containsExactly(new Word.Executed());
    assertThat(mirror.concern()).isEmpty();
  }

  @Test
  void silenceLeavesNoDoubtAndFreesNothingThatWaits() {
    isDown = true;

    assertThat(send("a")).containsExactly(new Word.NotTaken("did not answer", true));
    assertThat(lookUp(mirror, "a")).singleElement().isInstanceOf(Word.Unknown.class);
  }

  @Test
  void anotherGatewayReadsTheIdFromTheLogOnceAndAsksEverMoreRarely() {
    MirrorProvider other = gateway();
    for (int second = 0; second < 600; second++) {
      other.lookUp(new Attempt("a", 1), word -> assertThat(word).isEqualTo(new Word.Pending()));
      clock.runFor(Duration.ofSeconds(1));
    }
    assertThat(readFromLog).containsExactly("a");
    assertThat(http.posts()).hasSizeBetween(10, 20);

    old.put("a", PAID);
    clock.runFor(Duration.ofMinutes(1));
    assertThat(lookUp(other, "a")).containsExactly(new Word.Executed());
  }

  @Test
  void aLargeBacklogIsAskedInLists() {
    String[] ids = IntStream.range(0, 2500).mapToObj(i -> "p" + i).toArray(String[]::new);

    assertThat(send(ids)).hasSize(2500);
    assertThat(http.posts()).hasSize(3);
    assertThat(lookUp(gateway(), ids)).hasSize(2500).containsOnly(new Word.Pending());
    assertThat(http.posts()).hasSize(6);
  }

  private List<Word> send(String... ids) {
    return words(
        ids,
        (id, done) ->
            mirror.send(new Transfer(new Attempt(id, 1), decision(id)), () -> true, done));
  }

  private List<Word> lookUp(MirrorProvider gateway, String... ids) {
    return words(ids, (id, done) -> gateway.lookUp(new Attempt(id, 1), done));
  }

  private List<Word> words(String[] ids, BiConsumer<String, Consumer<Word>> ask) {
    List<Word> words = new ArrayList<>();
    List.of(ids).forEach(id -> ask.accept(id, words::add));
    assertThat(clock.runUntil(() -> words.size() == ids.length, Duration.ofMinutes(1))).isTrue();
    return words;
  }

  private MirrorProvider gateway() {
    var awaited =
        new Awaited(
            reference -> {
              readFromLog.add(reference);
              return CompletableFuture.completedFuture(Optional.of(decision(reference)));
            });
    return new MirrorProvider(
        http,
        URI.create("https://old.example"),
        "mirror-old",
        () -> "t",
        Set.of(Kind.PAY),
        awaited);
  }

  private Optional<HttpResult> oldSystem(Request request) {
    List<String> results =
        Json.parse(request.body())
            .list(
                "payouts",
                payout ->
                    "{\"id\": \"%s\", %s}"
                        .formatted(
                            payout.text("id"),
                            old.getOrDefault(payout.text("id"), "\"outcome\": \"pending\"")));
    byte[] body = ("{\"results\": " + results + "}").getBytes(UTF_8);
    return isDown
        ? Optional.empty()
        : Optional.of(new HttpResult.Answered(Response.json(200, body)));
  }

  private static Decision decision(String id) {
    return new Decision(id, "w", Kind.PAY, 100, "EUR", "mirror-old", "DE89", null, null, null);
  }
}
