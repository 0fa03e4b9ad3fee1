package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** A platform's first week, on two lanes, one of which loses its leader. */
class AdoptionTest {
  private static final String COLUMNS =
      "id,worker,kind,amount,currency,bank,account,ref,replaces\n";

  private static final int RUNS = 20;
  private static final String MIRROR_TOKEN = "a-token-that-only-the-mirror-and-its-gateway-know";
  private static final String OLD_COLUMNS =
      "id,worker,kind,amount_minor,currency,bank,account,outcome,returned_minor,ref,replaces\n";

  @Test
  void aPlatformListsItsWorkAndRunsInShadow() throws Exception {
    try (Cluster cluster = Cluster.up("--index", "--gateways", "1", "--lanes", "2")) {
      listWork(cluster);
      int port;
      try (var free = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
        port = free.getLocalPort();
      }
      writeOld(cluster, "");
      var command =
          new ProcessBuilder(
              "python3",
              Cluster.ROOT.resolve("examples/python/mirror.py").toString(),
              cluster.file("old.csv").toString(),
              "" + port);
      command.environment().put("MIRROR_TOKEN", MIRROR_TOKEN);
      Process oldSystem = command.start();
      try {
        addMirror(cluster, port);
        runInShadow(cluster);
      } finally {
        oldSystem.destroy();
      }
    }
  }

  private static void runInShadow(Cluster cluster) throws Exception {
    List<String> paidBefore = cluster.paidIds();
    String past =
        """
        old-2,cy,pay,2000,EUR,mirror-old,CY1,rejected,,,
        old-hold,cy,hold,500,EUR,mirror-old,CY1,paid,,,
        old-3,di,pay,700,eur,mirror-old,DI1,returned,,,
        old-3b,di,pay,700,eur,mirror-old,DI1,paid,200,,old-3
        """;
    String first = "old-1,cy,pay,1000,EUR,mirror-old,CY1,paid,,,\n";
    writeOld(cluster, first + past + "stray,cy,pay,100,EUR,bank-3,CY1,paid,,,\n");
    assertThat(cluster.run("import", "old.csv", "--bank=mirror-old").expect(1).jsonLines())
        .extracting(line -> line.text("id") + " " + line.text("reason"))
        .containsExactly("stray invalid");
    assertThat(
            Web.get(runningLog(cluster), "/v1/payouts?id=old-1", cluster.token(Token.LOG)).status())
        .isEqualTo(404);
    writeOld(cluster, first + past);
    assertThat(cluster.run("import", "old.csv", "--bank=mirror-old").expect(0).jsonLines())
        .extracting(line -> line.text("outcome") + (line.has("returned_minor") ? " in part" : ""))
        .containsExactly("paid", "rejected", "recorded", "returned", "paid in part");
    // Only the log can see that this one does not fit, and no live bank may pay it afterwards.
    Files.writeString(
        cluster.file("more.csv"),
        OLD_COLUMNS
            + first.replace("paid", "rejected")
            + "old-3c,di,pay,700,EUR,mirror-old,DI1,paid,,,old-3\n");
    assertThat(cluster.run("import", "more.csv", "--bank=mirror-old").expect(1).jsonLines())
        .extracting(line -> line.text(line.has("differs") ? "differs" : "reason"))
        .containsExactly(
            "the table says rejected, and the old system's service has not", "already_replaced");
    payout(cluster, "old-3c,di,pay,7.00,EUR,bank-3,DI1,,\n", 1);
    cluster.run("import", "old.csv", "--bank=bank-3").expect(2);
    payout(
        cluster,
        "shadow-1,cy,pay,3.00,EUR,mirror-old,CY1,,\nshadow-2,cy,pay,4.00,EUR,mirror-old,CY1,,\n",
        3,
        "--timeout=5");

    LocalNode gateway = cluster.nodes(Role.GATEWAY).getFirst();
    Path settings = gateway.files().settings(gateway.node().name());
    String sound = Files.readString(settings);
    BankSettings live = JsonFiles.read(settings, NodeSettings.class, "").banks().getFirst();
    cluster.kill(gateway);
    cluster.changeBanks(
        gateway,
        bank ->
            bank.adapter().equals("mirror")
                ? new BankSettings(bank.name(), live.adapter(), false, live.options())
                : bank);
    gateway.start();
    Web.until(
        "the gateway refuses", () -> logOf(cluster, gateway).contains("must never move money"));
    Web.until("the gateway ends", () -> !gateway.running());
    PrivateFiles.write(settings, sound);
    writeOld(
        cluster,
        first.replace("paid", "returned")
            + past
            + """
        shadow-1,cy,pay,300,EUR,mirror-old,CY1,paid,,,
        shadow-2,cy,pay,440,EUR,mirror-old,CY1,paid,,,
        """);
    cluster.start(gateway);

    payout(cluster, "old-1,cy,pay,10.00,EUR,bank-3,CY1,,\n", 1);
    payout(
        cluster,
        "live-1,cy,pay,20.00,EUR,bank-3,CY1,,old-2\nlive-2,cy,pay,5.00,EUR,bank-3,CY1,old-hold,\n",
        0);
    until(cluster, "/v1/owed", "wage-2 500", "old-3b 200", "old-1 1000");
    until(cluster, "/v1/holds", "hold-1 3500");
    Web.until(
        "the restarted gateway hears of the shadow payout",
        () ->
            Web.get(runningLog(cluster), "/v1/payouts?id=shadow-1", cluster.token(Token.LOG))
                .body()
                .contains("\"paid\""));
    assertThat(
            cluster
                .run("differences", "old.csv", "--bank=mirror-old", "--from=2000-01-01", "--json")
                .expect(1)
                .jsonLines())
        .extracting(line -> line.text("id") + " " + line.text("difference"))
        .containsExactly("shadow-2 amount");
    assertThat(cluster.paidIds().stream().skip(paidBefore.size()))
        .containsExactlyInAnyOrder("live-1", "live-2");
    assertThat(cluster.run("statement", "--passbook", linkOfCy(cluster)).expect(0).out())
        .contains(
            "Total executed by the bank: pay 25.00 EUR.",
            "Total paid outside Tallyway, on the platform's word: pay 3.00 EUR.",
            "Still held: 0.00 EUR.");
  }

  private static String linkOfCy(Cluster cluster) throws Exception {
    String order =
        """
        {"workers": [{"worker": "cy", "accounts": [{"account": "CY1", "bank": "bank-3"},
          {"account": "CY1", "bank": "mirror-old"}]}]}
        """;
    String reader = cluster.run("token", "create", "support", "--scopes=read,pay").out().strip();
    String app = cluster.run("token", "create", "app", "--scopes=passbook").out().strip();
    assertThat(Web.post(runningLog(cluster), "/v1/passbooks", reader, order).status())
        .isEqualTo(403);
    assertThat(Web.post(runningLog(cluster), "/v1/passbooks", app, "[").status()).isEqualTo(400);
    JsonValue made = Web.post(runningLog(cluster), "/v1/passbooks", app, order).json();
    assertThat(cluster.run("audit-events").out())
        .containsPattern("\"app\".*\"make_passbooks\".*\"cy\"");
    return made.get("results").list().getFirst().text("link");
  }

  /** As docs/shadow.md has it. */
  private static void addMirror(Cluster cluster, int port) throws Exception {
    cluster.run("amend", "propose", "add-bank", "mirror-old", "--out=mirror.json").expect(0);
    Path key = Path.of("keys/banks/mirror-old.key");
    for (String party : List.of("operator", "payments")) {
      PrivateFiles.write(
          cluster.dir().resolve("parties/" + party).resolve(key),
          Files.readString(cluster.dir().resolve(key)));
    }
    PrivateFiles.write(cluster.file("mirror.token"), MIRROR_TOKEN);
    LocalNode gateway = cluster.nodes(Role.GATEWAY).getFirst();
    Path settings = gateway.files().settings(gateway.node().name());
    String bank =
        """
        {"name": "mirror-old", "adapter": "mirror", "wait_for_seal": false,
         "options": {"url": "http://127.0.0.1:%d", "token_file": "%s"}}
        """
            .formatted(port, cluster.file("mirror.token"));
    PrivateFiles.write(
        settings,
        Files.readString(settings).replaceFirst("(?s)(\"banks\"[^\\]]*)]", "$1," + bank + "]"));
    cluster.run("amend", "sign", "mirror.json").expect(0);
    cluster.run("amend", "submit", "mirror.json").expect(0);
  }

  private static void writeOld(Cluster cluster, String rows) {
    PrivateFiles.write(cluster.file("old.csv"), OLD_COLUMNS + rows);
  }

  private static String logOf(Cluster cluster, LocalNode local) {
    try {
      return Files.readString(cluster.dir().resolve("logs/" + local.node().name() + ".log"));
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  private static void listWork(Cluster cluster) throws Exception {
    List<String> hooked = new CopyOnWriteArrayList<>();
    HttpServer hook = hook(hooked);
    PrivateFiles.write(cluster.file("hook.secret"), "QUJD".repeat(8));
    try {
      cluster.begin(
          "relay",
          "--to=http://127.0.0.1:" + hook.getAddress().getPort() + "/hook",
          "--secret-file=hook.secret",
          "--cursor-file=hook.cursor",
          "--only=returned");
      List<JsonValue> paid =
          payout(
                  cluster,
                  """
                    wage-1,ann,pay,100.00,EUR,bank-3,ANN1,,
                    wage-2,bob,pay,50.00,EUR,bank-3,BOB1,,
                    hold-1,ann,hold,60.00,EUR,bank-3,ANN1,,
                    free-1,ann,release,25.00,EUR,bank-3,ANN1,hold-1,
                    """,
                  0)
              .jsonLines();
      cluster.run("returned", paid.get(0).text("reference")).expect(0);
      until(cluster, "/v1/owed", "wage-1 10000");
      String closing = Instant.now().toString();

      cluster.kill(cluster.leader(Role.LOG).orElseThrow());
      payout(cluster, "again-1,ann,pay,100.00,EUR,bank-4,ANN2,,wage-1\n", 0);
      cluster.run("returned", paid.get(1).text("reference"), "--part=500", "--of=5000").expect(0);
      payout(cluster, "bonus-1,ann,pay,1.00,EUR,bank-3,ANN1,,\n", 0, "--batch=bonuses");
      cluster.run("batch", "cancel", "bonuses").expect(0);

      until(cluster, "/v1/owed", "wage-2 500");
      until(cluster, "/v1/owed?cancelled=1", "bonus-1 100");
      until(cluster, "/v1/holds", "hold-1 3500");
      assertThat(cluster.run("owed", "--as-of", closing).expect(0).out())
          .containsPattern("wage-1 +ann +bank-3 +returned.* 100.00 EUR")
          .containsPattern("bank-3 +1 +100.00 EUR")
          .contains("will not change");
      assertThat(cluster.run("search", "--outcome=returned", "--table").expect(0).out())
          .contains("replaced by again-1");
      assertThat(cluster.run("batch", "history").expect(0).out())
          .containsPattern("bonuses +bank-3 +pay +cancelled +1 +1.00 EUR");
      Web.until("both returns are posted", () -> hooked.containsAll(List.of("wage-1", "wage-2")));
      assertThat(hooked).containsOnly("wage-1", "wage-2");
    } finally {
      hook.stop(0);
    }
  }

  /** Refuses the first post, and notes the ids in each later one. */
  private static HttpServer hook(List<String> ids) throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var isUp = new AtomicBoolean();
    server.createContext(
        "/hook",
        call -> {
          JsonValue body = Json.parse(call.getRequestBody().readAllBytes());
          boolean takes = isUp.getAndSet(true);
          ids.addAll(takes ? body.list("events", event -> event.text("id")) : List.of());
          call.sendResponseHeaders(takes ? 204 : 500, -1);
          call.close();
        });
    server.start();
    return server;
  }

  private static Shell.Output payout(Cluster cluster, String rows, int exit, String... options)
      throws Exception {
    Files.writeString(cluster.file("rows.csv"), COLUMNS + rows, UTF_8);
    String[] arguments =
        Stream.concat(Stream.of("payout", "rows.csv"), Stream.of(options)).toArray(String[]::new);
    // A row that names another is pending until that is executed, so the file is run again.
    Shell.Output output = cluster.run(arguments);
    for (int again = 0; again < RUNS && output.code() == 3 && exit != 3; again++) {
      output = cluster.run(arguments);
    }
    return output.expect(exit);
  }

  /** Waits until a list has just these ids and rests. */
  private static void until(Cluster cluster, String path, String... items) throws Exception {
    Web.until(
        path + " has " + List.of(items),
        () -> {
          Web.Reply reply = Web.get(runningLog(cluster), path, cluster.token(Token.LOG));
          return reply.status() == 200
              && reply
                  .json()
                  .list("items", item -> item.text("id") + " " + item.number("rest_minor"))
                  .equals(List.of(items));
        });
  }

  private static URI runningLog(Cluster cluster) {
    return cluster.nodes(Role.LOG).stream()
        .filter(local -> local.running())
        .findFirst()
        .orElseThrow()
        .node()
        .url();
  }
}
