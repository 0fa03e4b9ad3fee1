package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/**
 * The image's unpacked files, run and watched as a platform would. It needs umoci and Prometheus.
 */
@Tag("long")
class ImageTest {
  private static final String SETTINGS =
      """
      export TALLYWAY_STATE_DIR=$PWD/state
      tallyway() { "bundle/rootfs$(jq -r '.process.args[0]' bundle/config.json)" "$@"; }
      configuration() { find mounted -printf '%p %m %s %T@\\n' | sort; }
      """;

  private static final String START_THE_LOG_FROM_MOUNTS =
      """
      tallyway up --replicas 1 --gateways 1 --seal-deadline 120 --port "$port" >&2
      [ ! -e state ]
      operator=.tallyway/parties/operator
      log=$(<$operator/run/log-0-0.pid)
      kill "$log" && tail --pid "$log" -f /dev/null
      mkdir mounted state
      cp -r $operator/{trust.json,keys,nodes} mounted
      mv $operator/data state
      find mounted -type f -exec chmod 440 {} +
      configuration
      tallyway node log-0-0 --dir mounted </dev/null >node.log 2>&1 &
      """;

  @TempDir Path scratch;

  @Test
  void itPaysWithMountedSecretsWritesOnlyItsStateAndFillsTheDashboard() throws Exception {
    int port = Throwaway.freePorts();
    try (var shell = new Shell(Path.of("bash"), scratch)) {
      run(
          shell,
          """
          umoci init --layout image && umoci new --image image:empty
          "$1/scripts/image" "$2"/tallyway-*.tar.gz image:empty
          umoci unpack --rootless --image image:tallyway bundle
          """);
      try {
        String before = run(shell, "port=" + port + "\n" + START_THE_LOG_FROM_MOUNTS);
        String paid =
            run(
                shell,
                """
                echo '{"id": "pay_1", "worker": "w-1", "kind": "pay", "amount_minor": 100, "currency": "EUR",
                  "bank": "bank-3", "account": "DE89370400440532013000"}' | jq -c . | tallyway payout -
                """);
        assertThat(paid).contains("\"status\":\"executed\"");
        assertEveryPanelHasData(port + 999);
        assertThat(run(shell, "configuration")).isEqualTo(before);
        assertThat(scratch.resolve("state/nodes/log-0-0/replicas.json")).exists();
      } finally {
        run(
            shell,
            "[ ! -e state/run ] || kill -9 $(<state/run/log-0-0.pid); tallyway down --no-seal");
      }
    }
  }

  private void assertEveryPanelHasData(int port) throws Exception {
    List<String> targets =
        Trust.read(scratch.resolve(".tallyway/trust.json")).nodes().stream()
            .map(node -> "'" + node.url().getAuthority() + "'")
            .toList();
    Files.writeString(
        scratch.resolve("prometheus.yml"),
        "scrape_configs: [{job_name: tallyway, scrape_interval: 1s, static_configs: [{targets: %s}]}]"
            .formatted(targets));
    Process prometheus =
        new ProcessBuilder(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=series",
                "--web.listen-address=127.0.0.1:" + port)
            .directory(scratch.toFile())
            .redirectError(scratch.resolve("prometheus.log").toFile())
            .start();
    try {
      Web.until("Prometheus is ready", () -> logOfPrometheus().contains("ready to receive"));
      URI server = URI.create("http://127.0.0.1:" + port);
      for (String query : dashboardQueries()) {
        Web.until(query + " has data", () -> hasData(server, query));
      }
      assertThat(hasData(server, "sum(tallyway_gateway_bank_wait_seconds_count) == 1")).isTrue();
      assertThat(
              hasData(
                  server,
                  "tallyway_gateway_bank_transfers_total{bank='bank-3',answer='executed'} == 1"))
          .isTrue();
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  private String logOfPrometheus() {
    return org.assertj.core.util.Files.contentOf(scratch.resolve("prometheus.log").toFile(), UTF_8);
  }

  private static List<String> dashboardQueries() throws IOException {
    JsonValue dashboard =
        Json.parse(Files.readAllBytes(Cluster.ROOT.resolve("packaging/grafana/dashboard.json")));
    List<String> queries =
        dashboard
            .list("panels", panel -> panel.list("targets", target -> target.text("expr")))
            .stream()
            .flatMap(List::stream)
            .map(query -> query.replace("$__rate_interval", "1m"))
            .toList();
    assertThat(queries).isNotEmpty();
    return queries;
  }

  private static boolean hasData(URI prometheus, String query) {
    return Web.get(prometheus, "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8), "")
        .body()
        .contains("\"value\"");
  }

  private static String run(Shell shell, String script) throws IOException, InterruptedException {
    return shell
        .run(
            "-euo",
            "pipefail",
            "-c",
            SETTINGS + script,
            "bash",
            Cluster.ROOT.toString(),
            Release.folder())
        .expect(0)
        .out();
  }
}
