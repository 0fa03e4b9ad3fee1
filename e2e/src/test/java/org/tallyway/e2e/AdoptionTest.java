package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;

/** A platform's first week, on two lanes, one of which loses its leader. */
class AdoptionTest {
  private static final String COLUMNS =
      "id,worker,kind,amount,currency,bank,account,ref,replaces\n";

  @Test
  void operationsListTheirWork() throws Exception {
    try (Cluster cluster = Cluster.up("--index", "--gateways", "1", "--lanes", "2")) {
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
                    """)
                .jsonLines();
        cluster.run("returned", paid.get(0).text("reference")).expect(0);
        until(cluster, "/v1/owed", "wage-1 10000");
        String closing = Instant.now().toString();

        cluster.kill(cluster.leader(Role.LOG).orElseThrow());
        payout(cluster, "again-1,ann,pay,100.00,EUR,bank-4,ANN2,,wage-1\n");
        cluster.run("returned", paid.get(1).text("reference"), "--part=500", "--of=5000").expect(0);
        payout(cluster, "bonus-1,ann,pay,1.00,EUR,bank-3,ANN1,,\n", "--batch=bonuses");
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

  private static Shell.Output payout(Cluster cluster, String rows, String... options)
      throws Exception {
    Files.writeString(cluster.file("rows.csv"), COLUMNS + rows, UTF_8);
    return cluster
        .run(
            Stream.concat(Stream.of("payout", "rows.csv"), Stream.of(options))
                .toArray(String[]::new))
        .expect(0);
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
