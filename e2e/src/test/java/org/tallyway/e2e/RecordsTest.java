package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.NodeLock;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.FileTrees;

/** A month's questions, on a cluster that grows and loses nodes meanwhile. */
class RecordsTest {
  private static final String ALWAYS = "2000-01-01";
  private static final String NEVER = "2999-01-01";

  /** DuckDB, which shares no code with the writer, reads each file. */
  private static final String OUTSIDE_READER =
      """
      import duckdb, sys
      for name in sys.argv[1:]:
          print(*duckdb.sql(f"select count(*), sum(paid_change_minor), max(payee_name) from '{name}'").fetchone())
      """;

  @Test
  void totalsMatchTheBankAndAClosedPeriodStaysClosed() throws Exception {
    try (Cluster cluster = Cluster.up("--index", "--gateways", "1", "--replicas", "1")) {
      pay(cluster, "early", 40);
      cluster.run("up", "--index", "--lanes", "2").expect(0);
      // An added lane takes ids only after its first seal, which `up` does not wait for.
      Web.until(
          "the new lane takes ids",
          () ->
              Web.metric(cluster.node("log-1-0").node().url(), "tallyway_log_earlier_lanes_to_copy")
                  == 0);
      pay(cluster, "late", 40);
      cluster
          .payroll()
          .pay(cluster.payroll().decide(Payroll.ids("carried", 5)).expect(0))
          .expect(0);
      long atBank =
          Web.get(cluster.url(Role.BANK), "/v1/transfers?from=0", cluster.token(Token.SANDBOX))
              .json()
              .get("transfers")
              .list()
              .stream()
              .mapToLong(transfer -> transfer.number("amount_minor"))
              .sum();
      Web.until(
          "the totals match", () -> amounts(cluster, ALWAYS, NEVER).equals(Map.of("paid", atBank)));

      List<JsonValue> found = cluster.run("search", "--worker", "zoë").expect(0).jsonLines();
      assertThat(found).hasSize(80).extracting(payout -> payout.count("lane")).contains(0, 1);
      assertThat(found).extracting(payout -> -payout.number("logged_at_ms")).isSorted();

      String closing = Instant.now().toString();
      String sum = export(cluster, closing, "rows.csv");
      JsonValue cameBack = found.getFirst();
      cluster.run("returned", cameBack.text("reference")).expect(0);
      Web.until(
          "the return counts",
          () ->
              amounts(cluster, closing, NEVER)
                  .equals(Map.of("returned", cameBack.get("decision").number("amount_minor"))));

      loseIndex(cluster);
      cluster.run("totals", "--from", ALWAYS, "--to", closing).expect(3);
      Web.until(
          "the log says so",
          () ->
              Web.get(cluster.url(Role.LOG), "/health", "")
                  .body()
                  .contains("The index does not answer"));
      cluster.run("up", "--index").expect(0);
      Web.until(
          "it is rebuilt", () -> amounts(cluster, ALWAYS, closing).equals(Map.of("paid", atBank)));
      assertThat(export(cluster, closing, "rows.csv"))
          .isEqualTo(sum)
          .isEqualTo(Sha256.of(Files.readAllBytes(cluster.file("rows.csv"))).hex());

      export(cluster, closing, "rows.jsonl");
      export(cluster, closing, "rows.parquet");
      String python = System.getenv("TALLYWAY_PYTHON");
      Assumptions.assumeTrue(python != null, "TALLYWAY_PYTHON names a Python that has duckdb");
      Process reader =
          new ProcessBuilder(python, "-c", OUTSIDE_READER, "rows.parquet", "rows.jsonl", "rows.csv")
              .directory(cluster.file("").toFile())
              .redirectErrorStream(true)
              .start();
      assertThat(new String(reader.getInputStream().readAllBytes(), UTF_8).lines())
          .containsExactly(
              "170 " + atBank + " =1+\"2\",3",
              "170 " + atBank + " =1+\"2\",3",
              "170 " + atBank + " '=1+\"2\",3");
    }
  }

  private static void pay(Cluster cluster, String prefix, int count) throws Exception {
    Files.write(
        cluster.file("pay.jsonl"),
        IntStream.range(0, count).mapToObj(i -> decision(prefix, i)).toList());
    cluster.run("payout", "pay.jsonl").expect(0);
  }

  private static String decision(String prefix, int number) {
    return """
        {"id": "%s-%d", "worker": "zoë", "kind": "pay", "amount_minor": %d, "currency": "EUR", \
        "bank": "bank-3", "account": "A1", "payee_name": "=1+\\"2\\",3"}\
        """
        .formatted(prefix, number, 1000 + number);
  }

  private static void loseIndex(Cluster cluster) throws Exception {
    PartyDirectory operator = PartyDirectory.within(cluster.dir(), Rehearsal.OPERATOR);
    NodeLock.holder(operator, IndexSettings.NAME).orElseThrow().destroyForcibly();
    Web.until("the index ends", () -> NodeLock.holder(operator, IndexSettings.NAME).isEmpty());
    FileTrees.delete(operator.root().resolve(IndexSettings.read(operator).dataDir()));
  }

  /** Gives the file's checksum. */
  private static String export(Cluster cluster, String to, String file) throws Exception {
    JsonValue report =
        cluster
            .run("export", "--from", ALWAYS, "--to", to, "--out", file, "--json")
            .expect(0)
            .json();
    assertThat(report.number("rows")).isEqualTo(170);
    return report.text("sha256");
  }

  /** By outcome, or none while the answer is 503. */
  private static Map<String, Long> amounts(Cluster cluster, String from, String to) {
    Web.Reply reply =
        Web.get(
            cluster.url(Role.LOG),
            "/v1/totals?from=" + from + "&to=" + to,
            cluster.token(Token.LOG));
    return reply.status() == 503
        ? Map.of()
        : reply.json().get("totals").list().stream()
            .collect(
                Collectors.toMap(
                    line -> line.text("outcome"), line -> line.number("amount_minor")));
  }
}
