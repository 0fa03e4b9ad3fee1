package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.sandbox.cluster.Shell;

/** The examples, and tools that nobody here wrote, against a running cluster. */
@Tag("long")
@SharedCluster
class OutsideToolsTest {
  private static final String TRUST = ".tallyway/trust.json";

  private final Cluster cluster;

  OutsideToolsTest(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void theJavaEnginePaysOnceHoweverOftenItRuns() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    assertPaysOnce(
        "java",
        java,
        "-cp",
        System.getProperty("java.class.path"),
        file("examples/java/Engine.java"),
        TRUST);
  }

  @Test
  void thePythonEnginePaysOnceHoweverOftenItRuns() throws Exception {
    assertPaysOnce("py", "python3", file("examples/python/engine.py"), TRUST);
  }

  @Test
  void goChecksACheckpointAndProofsOfInclusionAVoidAndConsistency() throws Exception {
    long slot =
        cluster.payroll().decide(Payroll.ids("for-go", 5)).jsonLines().get(2).number("slot");

    String out =
        run(
            "GO111MODULE=off",
            "GOPATH=/usr/share/gocode",
            "go",
            "run",
            file("examples/go/main.go"),
            TRUST,
            "" + slot);

    assertThat(out).contains("inclusion:", "void:", "checkpoint:", "consistency:");
  }

  @Test
  void theAlertsPassTheirTestsAndEachHasOneAndARunbookEntry() throws Exception {
    String tests = file("e2e/src/test/resources/alerts-test.yml");
    run("promtool", "test", "rules", tests);

    for (String alert : inRules("(?<=alert: )\\w+")) {
      assertThat(Path.of(tests)).content().contains("alertname: " + alert + "\n");
      assertThat(Cluster.ROOT.resolve("docs/operating/alerts.md"))
          .content()
          .contains("## " + alert + "\n");
    }
  }

  @Test
  void theNodesReportEveryMetricThatAnAlertReadsInAFormThatPrometheusTakes() throws Exception {
    Set<String> reported = new TreeSet<>();
    for (Role role : Role.values()) {
      Files.writeString(
          cluster.file("metrics.txt"), Web.get(cluster.url(role), "/metrics", "").body());
      run("sh", "-c", "promtool check metrics <metrics.txt");
      Web.metrics(cluster.url(role))
          .keySet()
          .forEach(series -> reported.add(series.replaceFirst("\\{.*", "")));
    }

    assertThat(reported).containsAll(inRules("tallyway_\\w+"));
  }

  private void assertPaysOnce(String prefix, String... command) throws Exception {
    assertFailsOverALimit(prefix + "-wk01-1", command);
    String first = run(command);
    assertThat(first.lines()).hasSize(2).allMatch(line -> line.endsWith(" executed"));
    assertThat(run(command)).isEqualTo(first);
    assertThat(cluster.paidIds()).containsOnlyOnce(prefix + "-wk01-1", prefix + "-wk01-2");
  }

  /** It then has the payout paid. */
  private void assertFailsOverALimit(String id, String... command) throws Exception {
    URI log = cluster.url(Role.LOG);
    String token = cluster.token(Token.LOG);
    cluster.run("limits", "--per-payout", "EUR=100").expect(0);
    try {
      assertThat(outputOf(command).expect(1).err()).contains(id + " needs a person");
    } finally {
      byte[] none = "{\"limits\": [], \"lift\": [\"all\"]}".getBytes(StandardCharsets.UTF_8);
      assertThat(Web.call(log, "PUT", "/v1/limits", token, none).status()).isEqualTo(200);
    }
    String approver = "approves-" + id;
    Files.writeString(
        cluster.file(approver),
        cluster.run("token", "create", approver, "--scopes", "read,approve").expect(0).out());
    cluster.run("payout", "--resume", "--id", id, "--token-file", approver).expect(0);
    Web.until(
        id + " is paid",
        () -> Web.get(log, "/v1/payouts?id=" + id, token).body().contains("\"paid\""));
  }

  private static List<String> inRules(String pattern) throws IOException {
    String rules = Files.readString(Cluster.ROOT.resolve("packaging/prometheus/alerts.yml"));
    List<String> found =
        Pattern.compile(pattern).matcher(rules).results().map(MatchResult::group).toList();
    assertThat(found).isNotEmpty();
    return found;
  }

  private String run(String... command) throws IOException, InterruptedException {
    return outputOf(command).expect(0).out();
  }

  private Shell.Output outputOf(String... command) throws IOException, InterruptedException {
    Stream<String> token = Stream.of("LOG_TOKEN=" + cluster.token(Token.LOG));
    try (var shell = new Shell(Path.of("env"), cluster.file(""))) {
      return shell.run(Stream.concat(token, Stream.of(command)).toList());
    }
  }

  private static String file(String path) {
    return Cluster.ROOT.resolve(path).toString();
  }
}
