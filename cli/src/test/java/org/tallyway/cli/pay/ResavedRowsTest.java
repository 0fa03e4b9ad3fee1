package org.tallyway.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.http.Problem;

@SuppressWarnings("NullAway.Init")
class ResavedRowsTest {
  @TempDir Path directory;
  private final List<String> lookedUp = new ArrayList<>();

  @Test
  void aRowThatWasLoggedWithItsWrapperIsNotSentWithoutIt() throws IOException {
    List<String> rows =
        read(
            List.of("007", "008", "009", "010", "'011"),
            logOf("=\"007\"", "'008", "=\"010\"", "010", "'011"),
            Duration.ZERO);

    assertThat(rows.get(0)).contains("\"line\":2", "\"id\":\"007\"", "id_conflict", "outcome");
    assertThat(rows.get(1)).contains("\"line\":3", "id_conflict", "'008");
    assertThat(rows.subList(2, 5)).containsExactly("sent 009", "sent 010", "sent '011");
    assertThat(lookedUp).containsExactly("=\"007\"", "'008");
  }

  @Test
  void noRowIsSentOnceALookUpHasFailed() throws IOException {
    var calls = new AtomicInteger();
    List<String> rows =
        read(
            IntStream.range(0, 5000).mapToObj(i -> "id-" + i).toList(),
            _ -> {
              if (calls.incrementAndGet() == 2) {
                throw Problem.unavailable("A lane has no leader.");
              }
              return Set.of();
            },
            Duration.ZERO);

    assertThat(rows).hasSize(5000).startsWith("sent id-0");
    assertThat(rows.stream().dropWhile(row -> row.startsWith("sent")))
        .isNotEmpty()
        .allMatch(row -> row.contains("\"retry\"") && row.contains("no leader"));
  }

  @Test
  void aLookUpIsRetriedButARefusedTokenIsNot() throws IOException {
    var calls = new AtomicInteger();
    Function<List<String>, Set<String>> busyOnce =
        ids -> {
          if (calls.incrementAndGet() == 1) {
            throw Problem.overloaded();
          }
          return logOf("'007").apply(ids);
        };
    assertThat(read(List.of("007"), busyOnce, Duration.ofMinutes(1)).getFirst())
        .contains("id_conflict");

    var refusal = new Problem(401, "unauthorized", "Wrong token.");
    assertThatThrownBy(
            () ->
                read(
                    List.of("007"),
                    _ -> {
                      throw refusal;
                    },
                    Duration.ofMinutes(1)))
        .isSameAs(refusal);
  }

  private static Function<List<String>, Set<String>> logOf(String... logged) {
    return ids -> ids.stream().filter(Set.of(logged)::contains).collect(Collectors.toSet());
  }

  private List<String> read(
      List<String> ids, Function<List<String>, Set<String>> log, Duration patience)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("week.csv"),
            ids.stream()
                .map(id -> id + ",w1,pay,10.00,EUR,bank-0,NL91ABNA0417164300\n")
                .collect(
                    Collectors.joining("", "id,worker,kind,amount,currency,bank,account\n", "")));
    var conflicts =
        new Conflicts(
            id -> {
              lookedUp.add(id);
              return Optional.empty();
            });
    List<String> seen = new ArrayList<>();
    try (var table = new DecisionTable(file, Optional.empty())) {
      var rows = new ResavedRows(table, log, conflicts, patience);
      for (var row = rows.next(); row.isPresent(); row = rows.next()) {
        seen.add(
            switch (row.get()) {
              case Row.Send<Decision> send -> "sent " + send.id();
              case Row.Settled<Decision>(ResultLine line) -> conflicts.explain(line.json());
            });
      }
    }
    return seen;
  }
}
