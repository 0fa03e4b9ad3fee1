package org.tallyway.sandbox.crooked;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.log.node.LogRoutes;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/** Takes the real log's routes, and puts the cheats in front of some. */
final class CrookedRoutes implements Routes {
  private final Routes server;
  private final int lane;
  private final Plot plot;
  private final Forger forger;
  private final UnaryOperator<Response> statements;
  private final ListRequest.Form<Decision, DecisionResult> form;

  /** {@code statements} doctors a page of a statement. */
  CrookedRoutes(
      Routes server, int lane, Plot plot, Forger forger, UnaryOperator<Response> statements) {
    this.server = server;
    this.lane = lane;
    this.plot = plot;
    this.forger = forger;
    this.statements = statements;
    var honest = LogRoutes.DECISIONS;
    form = new ListRequest.Form<>(honest.field(), honest.reader(), honest.invalid(), this::write);
    server.post(CrookedLog.FAULTS, Access.SANDBOX, this::arm);
  }

  @Override
  public void get(String path, Access access, Consumer<Exchange> honest) {
    server.get(path, access, path.equals(ArchivePaths.ENTRIES) ? withholding(honest) : honest);
  }

  @Override
  public void post(String path, Access access, Consumer<Exchange> honest) {
    server.post(
        path,
        access,
        switch (path) {
          case LogRoutes.DECISIONS_PATH -> exchange -> decide(exchange, honest);
          case ArchivePaths.STATEMENTS -> exchange -> honest.accept(exchange.amending(statements));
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

  private void decide(Exchange exchange, Consumer<Exchange> honest) {
    ListRequest<Decision, DecisionResult> request = form.read(exchange);
    if (request.items().stream().allMatch(decision -> plot.armedFor(decision.id()).isEmpty())) {
      honest.accept(exchange);
      return;
    }
    List<CompletableFuture<DecisionResult>> results =
        request.items().stream().map(decision -> forger.decide(decision, exchange.loop())).toList();
    CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .thenRun(() -> request.respond(results.stream().map(CompletableFuture::join).toList()));
  }

  private void write(JsonGenerator out, DecisionResult result) throws IOException {
    out.writeStartObject();
    DecisionResultJson.writeFields(out, result);
    Optional<String> second =
        result instanceof DecisionResult.Issued issued
            ? forger.secondReceipt(issued.id())
            : Optional.empty();
    if (second.isPresent()) {
      out.writeStringField(CrookedLog.SECOND_RECEIPT, second.get());
    }
    out.writeEndObject();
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
