package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.e2e.ReverseProxy.Program;
import org.tallyway.e2e.formats.Frozen;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Throwaway;

/**
 * Engines and workers behind the shipped files for nginx and HAProxy, before nodes that use TLS.
 */
@SuppressWarnings("NullAway.Init")
@Tag("long")
class ProxyTest {
  private static final String HOST = "127.0.0.1";
  private static final int SPARE_PORTS = 960;

  private static Cluster cluster;
  private static int port;

  @TempDir Path folder;

  @BeforeAll
  static void up() throws Exception {
    cluster = Cluster.empty();
    port = Throwaway.freePorts();
    String found =
        "init sandbox --hosts %s --replicas 3 --gateways 1 --port %d".formatted(HOST, port);
    cluster.run(found.split(" ", -1)).expect(0);
    List<Node> secured = new ArrayList<>(cluster.trust().nodes(Role.LOG));
    secured.addAll(cluster.trust().nodes(Role.WATCH));
    for (Path file : Frozen.find(cluster.dir(), "trust\\.json")) {
      String text = Files.readString(file);
      for (Node node : secured) {
        text = text.replace(node.url().toString(), "https://" + node.httpAddress());
      }
      Files.writeString(file, text);
    }
    LocalNode watch = cluster.nodes(Role.WATCH).getFirst();
    cluster.setLimit(watch, "public_requests_per_s", 20);
    Path settings = watch.files().settings(watch.node().name());
    Files.writeString(
        settings, Files.readString(settings).replaceFirst("\\{", "{\"behind_proxy\": true,"));
    cluster.run("up", "--host", HOST, "--no-index").expect(0);
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void thePythonEnginePaysOnceAndFollowsTheFeedThoughTheLeaderDies(Program program)
      throws Exception {
    try (var proxy = start(program, Role.LOG)) {
      String first = runEngine(proxy);
      LocalNode leader = leader();
      cluster.kill(leader);
      try {
        assertThat(runEngine(proxy)).isEqualTo(first).contains("py-wk01-2 is paid");
      } finally {
        cluster.run("up", "--host", HOST, "--no-index").expect(0);
      }
    }
    assertThat(cluster.paidIds()).containsOnlyOnce("py-wk01-1", "py-wk01-2");
  }

  @ParameterizedTest
  @EnumSource
  void aQuickBanksResultDoesNotWaitForASlowBank(Program program) throws Exception {
    String quick = Payroll.decision(program + "-quick", "pay", "A1").replace("bank-3", "bank-4");
    String slow = Payroll.decision(program + "-slow", "pay", "A1");
    setDelay(8000);
    try (var proxy = start(program, Role.LOG)) {
      Process call =
          payOut(
              proxy, quick + "," + slow, "", "--no-buffer", "-H", "Accept: application/x-ndjson");
      try (BufferedReader lines = call.inputReader()) {
        assertThat(nextResult(lines).text("id")).endsWith("-quick");
        assertThat(cluster.paidIds()).doesNotContain(program + "-slow");
        assertThat(nextResult(lines).text("status")).isEqualTo("executed");
      }
    } finally {
      setDelay(0);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theLongestBodyPasses(Program program) throws Exception {
    String decision = Payroll.decision(program + "-long", "pay", "A1");
    try (var proxy = start(program, Role.LOG)) {
      String answer = outputOf(payOut(proxy, decision, " ".repeat((16 << 20) - 1024)));
      assertThat(answer).contains("\"executed\"");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBusyCallerUsesUpOnlyItsOwnRateWhateverAddressItClaims(Program program) throws Exception {
    try (var proxy = start(program, Role.WATCH)) {
      String worker = "127.0.1." + (1 + program.ordinal());
      String busy = "127.0.2." + (1 + program.ordinal());
      List<String> arguments = new ArrayList<>(asking(proxy, busy, worker, 400));
      arguments.add("--next");
      arguments.addAll(asking(proxy, worker, worker, 20));

      List<String> statuses = outputOf(curl(arguments)).lines().toList();

      assertThat(statuses.subList(0, 400)).contains("429");
      assertThat(statuses.subList(400, 420)).containsOnly("200");
    }
  }

  @ParameterizedTest
  @EnumSource
  void noRequestPassesToANodeOfAnotherParty(Program program) throws Exception {
    try (var proxy = start(program, Role.LEDGER)) {
      String decision = Payroll.decision(program + "-astray", "pay", "A1");
      String status =
          outputOf(payOut(proxy, decision, "", "-o", "/dev/null", "-w", "%{http_code}"));
      assertThat(status).isIn("502", "503");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRequestThatFailsLeavesNoAccountOrLinkInTheProxysLog(Program program) throws Exception {
    try (var proxy = start(program, Role.BOARD)) {
      for (URI secret :
          List.of(
              proxy.forEngines().resolve("/v1/payouts?account=SECRET1"),
              proxy.forWorkers().resolve("/%23SECRET1"))) {
        assertThat(
                outputOf(curl(List.of("-o", "/dev/null", "-w", "%{http_code}", secret.toString()))))
            .isIn("502", "503");
      }
    }
    assertThat(Frozen.find(folder, ".*\\.log"))
        .singleElement()
        .satisfies(log -> assertThat(log).content().doesNotContain("SECRET1"));
  }

  /** The proxy believes the party of this role. It shows its callers a log node's certificate. */
  private ReverseProxy start(Program program, Role believed) throws Exception {
    LocalNode log = cluster.nodes(Role.LOG).getFirst();
    Files.copy(log.files().credentials(log.node().name()), folder.resolve("public.pem"));
    Files.writeString(folder.resolve("authority.pem"), authorityOf(believed));
    Files.writeString(folder.resolve("callers.pem"), authorityOf(Role.LOG));
    return new ReverseProxy(program, folder, cluster.trust(), port + SPARE_PORTS);
  }

  private static void setDelay(int millis) {
    String fault =
        "{\"bank\": \"bank-3\", \"mode\": \"up\", \"median_ms\": %1$d, \"p98_ms\": %1$d}"
            .formatted(millis);
    Web.Reply reply =
        Web.post(cluster.url(Role.BANK), "/v1/faults", cluster.token(Token.SANDBOX), fault);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
  }

  private static String authorityOf(Role role) {
    String party = cluster.trust().nodes(role).getFirst().party();
    return cluster.trust().party(party).orElseThrow().authority();
  }

  private LocalNode leader() throws Exception {
    for (LocalNode log : cluster.nodes(Role.LOG)) {
      if (parse(outputOf(curl(List.of(log.node().url() + "/health")))).bool("leader")) {
        return log;
      }
    }
    throw new AssertionError("no log node leads");
  }

  private String runEngine(ReverseProxy proxy) throws Exception {
    String trust = Files.readString(cluster.dir().resolve("trust.json"));
    for (Node log : cluster.trust().nodes(Role.LOG)) {
      trust = trust.replace(log.url().toString(), proxy.forEngines().toString());
    }
    var engine =
        new ProcessBuilder(
            "python3",
            Cluster.ROOT.resolve("examples/python/engine.py").toString(),
            Files.writeString(folder.resolve("trust.json"), trust).toString(),
            "--follow");
    engine.environment().put("LOG_TOKEN", cluster.token(Token.LOG));
    return outputOf(engine.redirectError(ProcessBuilder.Redirect.INHERIT).start());
  }

  private Process payOut(ReverseProxy proxy, String decisions, String padding, String... options)
      throws IOException {
    String body = "{\"wait_ms\": 60000, \"decisions\": [" + decisions + "]" + padding + "}";
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        List.of(
            "-H",
            "Authorization: Bearer " + cluster.token(Token.LOG),
            "--data-binary",
            "@" + Files.writeString(folder.resolve("body.json"), body),
            proxy.forEngines() + "/v1/payouts"));
    return curl(arguments);
  }

  private List<String> asking(ReverseProxy proxy, String from, String claimed, int times) {
    URI audit = proxy.forWorkers().resolve("/v1/audit");
    return List.of(
        "--cacert %s --interface %s -H X-Forwarded-For:%s -o /dev/null -w %s %s#[1-%d]"
            .formatted(
                folder.resolve("callers.pem"), from, claimed, "%{http_code}\\n", audit, times)
            .split(" ", -1));
  }

  private Process curl(List<String> arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of("curl", "-sS", "--cacert", folder.resolve("callers.pem").toString()));
    command.addAll(arguments);
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private static JsonValue nextResult(BufferedReader lines) throws IOException {
    JsonValue line = parse(lines.readLine());
    return line.has("result") ? line.get("result") : nextResult(lines);
  }

  private static JsonValue parse(String json) {
    return Json.parse(json.getBytes(UTF_8));
  }

  private static String outputOf(Process process) throws Exception {
    try (BufferedReader lines = process.inputReader()) {
      String output = lines.lines().collect(Collectors.joining("\n"));
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    }
  }
}
