package org.tallyway.cli.pay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

class PipelineTest {
  private final StringWriter out = new StringWriter();

  /** Answers the first chunk last, as a slow connection would. */
  private static final class UnevenLog implements Pipeline.Job<Decision, DecisionResult> {
    private final Map<String, Decision> byId = new ConcurrentHashMap<>();
    private final AtomicLong slots = new AtomicLong();
    private long delayMillis = 200;

    @Override
    public CompletableFuture<List<Outcome<DecisionResult>>> send(
        List<Decision> items, Duration patience, Runnable underWay) {
      var later = CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS);
      delayMillis = 0;
      underWay.run();
      return CompletableFuture.supplyAsync(() -> items.stream().map(this::decide).toList(), later);
    }

    private Outcome<DecisionResult> decide(Decision decision) {
      if (decision.id().equals("lost") && decision.amountMinor() == 1) {
        return new Outcome.Unknown<>("no answer");
      }
      return new Outcome.Answered<>(
          byId.computeIfAbsent(decision.id(), _ -> decision).equals(decision)
              ? new DecisionResult.Issued(decision.id(), 0, slots.getAndIncrement(), 0, "tw1.a.b")
              : new DecisionResult.Refused(decision.id(), DecisionResult.Refusal.ID_CONFLICT, ""));
    }

    @Override
    public Decision decisionIn(Decision decision) {
      return decision;
    }

    @Override
    public boolean keepsOrder() {
      return true;
    }

    @Override
    public ResultLine line(Row.Send<Decision> row, DecisionResult result) {
      return ResultLine.of(row.line(), result);
    }
  }

  @Test
  void resultsKeepTheFilesOrderAndTheEarlierOfTwoConflictingLinesWins()
      throws InterruptedException {
    String file =
        IntStream.range(0, 2000).mapToObj(i -> line("d" + i, 1)).collect(Collectors.joining())
            + line("d0", 2);

    assertThat(decide(file)).isEqualTo(Exit.REFUSED);
    assertThat(results())
        .map(result -> result.number("line"))
        .isEqualTo(LongStream.rangeClosed(1, 2001).boxed().toList());
    assertThat(results().getFirst().text("status")).isEqualTo("issued");
    assertThat(results().getLast().text("reason")).isEqualTo("id_conflict");
  }

  @Test
  void aRivalInALaterChunkWaitsThoughItNamesNoLineOfTheFile() throws InterruptedException {
    decide(follower("first", "hold") + plainLines(600) + follower("second", "wage"));

    assertThat(results().getFirst().number("slot")).isLessThan(results().getLast().number("slot"));
  }

  @Test
  void aRivalOfALineThatTimedOutIsNotSent() throws InterruptedException {
    decide(follower("lost", "hold") + plainLines(600) + follower("second", "hold"));

    assertThat(results().getLast().text("reason")).isEqualTo("earlier_line");
  }

  @Test
  @Timeout(60)
  void aFollowerWaitsUntilItsRefIsLoggedAndNotForItsBank() throws InterruptedException {
    var followerSent = new CompletableFuture<Boolean>();
    var log = new UnevenLog();
    var slowBank =
        new Pipeline.Job<Decision, DecisionResult>() {
          @Override
          public CompletableFuture<List<Outcome<DecisionResult>>> send(
              List<Decision> items, Duration patience, Runnable underWay) {
            var logged = log.send(items, patience, underWay);
            if (items.getLast().follows()) {
              followerSent.complete(true);
            }
            return patience.toHours() > 0 ? followerSent.thenCompose(_ -> logged) : logged;
          }

          @Override
          public ResultLine line(Row.Send<Decision> row, DecisionResult result) {
            return log.line(row, result);
          }

          @Override
          public Decision decisionIn(Decision decision) {
            return decision;
          }

          @Override
          public boolean waitsForBanks() {
            return true;
          }
        };

    new Pipeline<>(slowBank, Duration.ofHours(1))
        .run(
            stream(plainLines(500) + follower("back", "d499")),
            DecisionLines::new,
            new PrintWriter(out),
            new PrintWriter(new StringWriter()));

    assertThat(results()).hasSize(501).allMatch(result -> result.text("status").equals("issued"));
  }

  private static String plainLines(int count) {
    return IntStream.range(0, count).mapToObj(i -> line("d" + i, 1)).collect(Collectors.joining());
  }

  private static String follower(String id, String ref) {
    return line(id, 1).replace("}", ",\"ref\":\"" + ref + "\"}").replace("\"pay\"", "\"clawback\"");
  }

  @Test
  void aLastLineWithNoEndingDoesNotOvertakeTheOthers() throws InterruptedException {
    decide(line("pay", 1) + line("clawback", 1).strip());

    assertThat(results()).map(result -> result.number("slot")).containsExactly(0L, 1L);
  }

  @Test
  void payPassesOnWhatDecideCouldNotSettle() throws InterruptedException, IOException {
    assertThat(decide("nonsense\n" + line("lost", 1) + line("good", 1))).isEqualTo(Exit.UNKNOWN);
    List<String> decided = out.toString().lines().toList();

    var rows = new ReceiptLines(stream("\n" + out));

    assertThat(rows.next())
        .contains(new Row.Settled<>(new ResultLine(decided.get(0), Ending.REFUSED)));
    assertThat(rows.next())
        .contains(new Row.Settled<>(new ResultLine(decided.get(1), Ending.NO_RECEIPT)));
    assertThat(rows.next()).contains(new Row.Send<>(3, "good", "tw1.a.b"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void noLineOvertakesAnEarlierOneThatTimedOut(int between) throws InterruptedException {
    String others =
        IntStream.range(0, between).mapToObj(i -> line("d" + i, 1)).collect(Collectors.joining());
    String follower = line("back", 1).replace("}", ",\"ref\":\"lost\"}").replace("pay", "clawback");

    decide(line("lost", 1) + others + line("lost", 2) + follower + line("back", 2));

    assertThat(results().subList(between + 1, between + 4))
        .map(result -> result.peekText("reason").orElse("sent"))
        .containsExactly("earlier_line", "earlier_line", "earlier_line");
  }

  @ParameterizedTest
  @ValueSource(strings = {"refused", "retry", "unknown"})
  void aLineWithAReceiptIsSentWhateverBecameOfItEarlier(String status) throws IOException {
    String line = "{\"id\":\"a\",\"status\":\"%s\",\"receipt\":\"tw1.a.b\"}\n";
    var rows = new ReceiptLines(stream(line.formatted(status) + line.formatted("unverified")));

    assertThat(rows.next()).contains(new Row.Send<>(1, "a", "tw1.a.b"));
    assertThat(rows.next()).containsInstanceOf(Row.Settled.class);
  }

  @Test
  void copiedLinesDoNotAdviseARerunThatCanDoNothing() {
    var tally = new Tally(new PrintWriter(out));
    tally.count(Ending.NO_RECEIPT);

    assertThat(tally.finish()).isEqualTo(Exit.UNKNOWN);
    assertThat(out.toString()).contains("came from").doesNotContain("same file");
  }

  @Test
  void aCheckCountsRepeatsOnceAndNamesEachErrorsLine() throws IOException {
    long most = (1L << 53) - 1;
    String file =
        IntStream.range(0, 2000).mapToObj(i -> line("d" + i, most)).collect(Collectors.joining());
    var check =
        new DryRun(
            Optional.of(List.of("bank-0")),
            _ -> Optional.of(AccountForm.ALPHANUMERIC),
            false,
            new PrintWriter(out));

    Exit exit =
        check.run(
            new DecisionLines(stream(file + line("d0", most) + line("d1", 1) + line("e", 0))));

    assertThat(exit).isEqualTo(Exit.REFUSED);
    assertThat(out.toString())
        .contains(
            "line 2002: an earlier line",
            "line 2003: amount_minor",
            "180143985094819820.00 in 2,000",
            "1 repeated");
  }

  @Test
  void aCheckFailsAFileWithNoDecisions() {
    var check = new DryRun(Optional.empty(), _ -> Optional.empty(), false, new PrintWriter(out));

    assertThatThrownBy(() -> check.run(new DecisionLines(stream("\n\n"))))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("no decisions");
  }

  @Test
  void aCheckHoldsAnAccountOnlyToAFormThatItKnows() throws IOException {
    String file = line("d", 1).replaceFirst("(\"account\": ?\")[^\"]*", "$1acct_1MadeUp");
    Optional<List<String>> banks = Optional.of(List.of("bank-0"));

    assertThat(check(Optional.empty(), Optional.empty(), file)).isEqualTo(Exit.DONE);
    assertThat(check(banks, Optional.empty(), file)).isEqualTo(Exit.DONE);
    assertThat(check(banks, Optional.of(AccountForm.USUAL), file)).isEqualTo(Exit.REFUSED);
  }

  @Test
  void aCheckWithNoFormPassesAnyTokenAndStillChecksAnIban() throws IOException {
    for (String account :
        List.of(
            "021000021/12345678",
            "ann@example.org",
            "t".repeat(60),
            "de89370400440532013000",
            "de89370400440532013001")) {
      String file = line("d", 1).replaceFirst("(\"account\": ?)\"[^\"]*", "$1\"" + account);

      assertThat(check(Optional.empty(), Optional.empty(), file))
          .as(account)
          .isEqualTo(account.endsWith("001") ? Exit.REFUSED : Exit.DONE);
    }
  }

  private Exit check(Optional<List<String>> banks, Optional<AccountForm> form, String file)
      throws IOException {
    return new DryRun(banks, _ -> form, false, new PrintWriter(out))
        .run(new DecisionLines(stream(file)));
  }

  private Exit decide(String file) throws InterruptedException {
    return new Pipeline<>(new UnevenLog(), Duration.ZERO)
        .run(
            stream(file),
            DecisionLines::new,
            new PrintWriter(out),
            new PrintWriter(new StringWriter()));
  }

  private List<JsonValue> results() {
    return out.toString().lines().map(line -> Json.parse(line.getBytes(UTF_8))).toList();
  }

  private static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  private static String line(String id, long amount) {
    return """
        {"id":"%s","worker":"w","kind":"pay","amount_minor":%d,"currency":"EUR","bank":"bank-0","account":"A1"}
        """
        .formatted(id, amount);
  }
}
