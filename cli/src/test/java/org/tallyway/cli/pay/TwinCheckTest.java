package org.tallyway.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.payout.Particulars;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.Problem;

/** JSON lines whose ids differ only in spelling pay one person once. */
class TwinCheckTest {
  private final List<String> sent = Collections.synchronizedList(new ArrayList<>());
  private final CompletableFuture<Boolean> logAnswers = new CompletableFuture<>();

  @ParameterizedTest
  @CsvSource({
    "wk01-17, WK01-17",
    "WK01-17, wk01-17",
    "payRun-7, payrun-7",
    "wk-müller, wk-muller",
    "010042, 10042"
  })
  void aTwinOfALoggedIdIsRefusedForItsWorkerOrAccountAndPaidForAnotherPerson(
      String logged, String twin) {
    logAnswers.complete(true);
    TwinCheck check = against(StandInLog.of(logged));
    Decision same = row(twin, "w1", "A1");
    send(check, same, row("other", "w1", "A1"), row(logged, "w1", "A1")).join();
    assertThat(sent).containsExactly("other", logged);
    assertThat(refusalOf(check, same)).contains("id_conflict", "--exact-ids");

    send(check, row(twin, "w2", "A2")).join();
    assertThat(sent).endsWith(twin);
  }

  @Test
  void aTwinOfALineThatIsStillOutIsRefusedAndChunksKeepTheirOrder() {
    TwinCheck check = against(StandInLog.of());
    List<CompletableFuture<?>> chunks = new ArrayList<>();
    IntStream.range(0, 20).forEach(n -> chunks.add(send(check, row("wk-" + n, "w1", "A1"))));
    Decision twin = row("WK-3", "renamed", "A1");
    chunks.add(send(check, twin));
    logAnswers.complete(true);
    chunks.forEach(CompletableFuture::join);

    assertThat(sent).isEqualTo(IntStream.range(0, 20).mapToObj(n -> "wk-" + n).toList());
    assertThat(refusalOf(check, twin)).contains("wk-3");
  }

  @ParameterizedTest
  @CsvSource({"007, 7", "7, 007", "07, 007"})
  void aNumberWithOtherZerosInTheSameFileIsRefused(String first, String second) {
    logAnswers.complete(true);
    TwinCheck check = against(StandInLog.of());
    Decision twin = row(second, "w1", "A1");
    send(check, row(first, "w1", "A1"), twin).join();

    assertThat(sent).containsExactly(first);
    assertThat(refusalOf(check, twin)).contains("id_conflict");
  }

  @Test
  void whileALaneIsDownOnlyIdsInTheirBareFormGo() {
    logAnswers.complete(true);
    var check =
        new TwinCheck(
            _ -> Set.of(),
            _ -> {
              throw Problem.unavailable("A lane has no leader.");
            },
            _ -> Optional.empty());
    Decision waits = row("WK-2", "w1", "A1");

    assertThat(send(check, row("wk-1", "w1", "A1"), waits).join().getLast())
        .isInstanceOf(Outcome.NotSent.class);
    assertThat(sent).containsExactly("wk-1");
    assertThat(refusalOf(check, waits)).isEmpty();
  }

  private static TwinCheck against(StandInLog log) {
    return new TwinCheck(
        log::among,
        log::respeltAmong,
        id ->
            Optional.of(
                new Payout(
                    id,
                    0,
                    0,
                    "r",
                    "",
                    PaymentOutcome.PAID,
                    true,
                    Remarks.NONE,
                    new Particulars(Optional.of(row(id, "w1", "A1")), "", "", 0, 0),
                    Optional.empty(),
                    Optional.empty())));
  }

  private CompletableFuture<List<Outcome<String>>> send(TwinCheck check, Decision... rows) {
    return check.send(
        List.of(rows),
        Duration.ZERO,
        () -> {},
        (some, _) -> {
          some.forEach(row -> sent.add(row.id()));
          return logAnswers.thenApply(
              _ ->
                  some.stream()
                      .<Outcome<String>>map(row -> new Outcome.Answered<>(row.id()))
                      .toList());
        });
  }

  private static String refusalOf(TwinCheck check, Decision row) {
    return check.refusalOf(new Row.Send<>(1, row.id(), row)).map(ResultLine::json).orElse("");
  }

  private static Decision row(String id, String worker, String account) {
    return Decision.of(id, worker, Kind.PAY, 100, "EUR", "bank-3", account, null, null, null);
  }
}
