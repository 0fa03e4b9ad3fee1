package org.tallyway.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.cli.MainTest.run;

import com.fasterxml.jackson.core.JsonGenerator;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.ceremony.Packing;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Seat;
import org.tallyway.ceremony.Terms;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.AdminTokens;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;

/** A watch that still runs from a pack with its party's admin token. */
class ExposedTokenTest {
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> finished = new CopyOnWriteArrayList<>();
  private volatile List<String> concernsOfWatch = List.of();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void anUpgradeIsFinishedOnlyOnceThatFileIsGone(@TempDir Path dir) throws IOException {
    List<Seat> seats = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      seats.add(standIn("board-" + i));
    }
    for (String name : List.of("log-0-a", "ledger-0-a", "gateway-0", "watch-0")) {
      seats.add(standIn(name));
    }
    var _ = Rehearsal.run(dir.resolve("all"), seats, Terms.standard(Timing.DEFAULT), _ -> {});
    PartyDirectory payments = PartyDirectory.within(dir.resolve("all"), "payments");
    var pack = new PartyDirectory(dir.resolve("pack"));
    Packing.pack(NodeConfig.load(payments, "watch-0"), pack, data -> data.resolve("none"));
    Files.copy(payments.token(Token.ADMIN), pack.token(Token.ADMIN));
    NodeConfig watch = NodeConfig.load(pack, "watch-0");
    concernsOfWatch = AdminTokens.concern(watch).stream().toList();

    assertThat(run(1, "upgrade", "finish", "--dir=" + payments.root()))
        .contains("watch-0", "rotate token admin");
    assertThat(finished).isEmpty();

    Files.delete(pack.token(Token.ADMIN));
    concernsOfWatch = AdminTokens.concern(watch).stream().toList();
    run(0, "upgrade", "finish", "--dir=" + payments.root());
    assertThat(finished).containsOnly("ledger-0-a");
  }

  private Seat standIn(String name) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    servers.add(server);
    server.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestURI().getPath().equals(SameRelease.UPGRADE_PATH)) {
            finished.add(name);
          }
          List<String> concerns = name.equals("watch-0") ? concernsOfWatch : List.of();
          byte[] health =
              Json.object(
                  out -> {
                    out.writeBooleanField("ready", true);
                    out.writeBooleanField("leader", true);
                    out.writeNumberField(SameRelease.FIELD, SameRelease.PEER_VERSION);
                    out.writeNumberField(SameRelease.ACTIVE_FIELD, SameRelease.PEER_VERSION);
                    Json.writeList(out, "concerns", concerns, JsonGenerator::writeString);
                  });
          exchange.sendResponseHeaders(200, health.length);
          exchange.getResponseBody().write(health);
          exchange.close();
        });
    server.start();
    // Nobody dials the peer port.
    return Seat.of(name, new Address("127.0.0.1", server.getAddress().getPort()), servers.size());
  }
}
