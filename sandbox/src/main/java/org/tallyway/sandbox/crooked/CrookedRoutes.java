package org.tallyway.sandbox.crooked;

import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.tallyway.log.intake.PayoutRoutes;
import org.tallyway.log.node.LogRoutes;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/** Takes the real log's routes, and puts the cheats in front of some. */
final class CrookedRoutes implements Routes {
  private final Routes server;
  private final int lane;
  private final Plot plot;
  private final Forger forger;
  private final UnaryOperator<Response> statements;

  /** {@code statements} doctors a page of a statement. */
  CrookedRoutes(
      Routes server, int lane, Plot plot, Forger forger, UnaryOperator<Response> statements) {
    this.server = server;
    this.lane = lane;
    this.plot = plot;
    this.forger = forger;
    this.statements = statements;
    server.post(CrookedLog.FAULTS, Access.SANDBOX, this::arm);
  }

  @Override
  public void add(String method, String path, Access access, Consumer<Exchange> honest) {
    server.add(
        method,
        path,
        access,
        switch (method + " " + Routes.bare(path)) {
          case "GET " + ArchivePaths.ENTRIES -> withholding(honest);
          case "POST " + LogRoutes.DECISIONS_PATH, "POST " + PayoutRoutes.PATH ->
              exchange -> honest.accept(exchange.amending(forger::withSecondReceipts));
          case "POST " + ArchivePaths.STATEMENTS ->
              exchange -> honest.accept(exchange.amending(statements));
          default -> honest;
        });
  }

  private void arm(Exchange exchange) {
    JsonValue fault = exchange.json().only(Set.of("cheat", "id"));
    Cheat cheat = Codes.read(fault, "cheat", Cheat.values());
    String id = fault.text("id");
    Response armed =
        Response.json(
            out -> {
              out.writeStringField("status", "armed");
              out.writeStringField("cheat", Codes.of(cheat));
              out.writeStringField("id", id);
            });
    plot.arm(cheat, id).thenRun(() -> exchange.respond(armed));
  }

  private Consumer<Exchange> withholding(Consumer<Exchange> honest) {
    return exchange -> {
      long window = Windows.windowOf(exchange.number("slot"));
      if (exchange.number("lane") == lane
          && plot.deed(Cheat.WITHHOLD_DATA).filter(deed -> deed.window() == window).isPresent()) {
        throw Problem.unavailable("Those entries are not to be had just now.");
      }
      honest.accept(exchange);
    };
  }
}
