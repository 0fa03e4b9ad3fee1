package org.tallyway.watch.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.serve.AccountRequest;
import org.tallyway.archive.serve.ArchiveRoutes;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.CensusPage;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.RequestQueue;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.JsonValue;

/** A watch's {@link Testimony} over HTTP, for whoever has the account's look-up token. */
public final class TestimonyRoutes {
  /** Few enough that the last is answered well within the age that outcomes may have. */
  private static final int MAX_AT_LEDGER = 32;

  private final Testimony testimony;
  private final RequestQueue forLedger = new RequestQueue(Runnable::run, MAX_AT_LEDGER);

  public TestimonyRoutes(Testimony testimony) {
    this.testimony = testimony;
  }

  /** Adds the routes, to be run on the threads that {@code archives} reads statements on. */
  public void addTo(Routes routes, ArchiveRoutes archives) {
    routes.post(
        ArchivePaths.CENSUS,
        Routes.Access.PUBLIC,
        archives.offLoop(exchange -> census(exchange, archives)));
    routes.post(
        ArchivePaths.OUTCOMES,
        Routes.Access.PUBLIC,
        forLedger.untilAnswered(archives.offLoop(exchange -> outcomes(exchange, archives))));
  }

  private void census(Exchange exchange, ArchiveRoutes archives) {
    var asked =
        AccountRequest.read(
            exchange, testimony.lanes(), "windows", "from_slot", "from_ordinal", "limit");
    var request =
        new CensusRequest(
            asked.lane(),
            asked.number("windows", Decoder.MAX_NUMBER),
            asked.number("from_slot", 0),
            asked.fromOrdinal(),
            asked.limit(0));
    if (!testimony.holds(asked.lane())) {
      archives.forward(exchange, asked.lane(), ArchivePaths.CENSUS);
      return;
    }
    Supplier<Optional<Response>> read =
        () ->
            Optional.of(
                describe(
                    testimony
                        .census(asked.tag(), request)
                        .orElseThrow(
                            () ->
                                Problem.unavailable(
                                    "This watch cannot count that now. Ask another."))));
    ArchiveRoutes.respond(exchange, ColdRead.PUBLIC.run(read, archives.readers()));
  }

  private static Response describe(CensusPage answer) {
    Census census = answer.census().message();
    return Response.json(
        out -> {
          out.writeNumberField("lane", census.lane());
          out.writeNumberField("windows", census.windows());
          out.writeNumberField("leaves", census.leaves());
          out.writeNumberField("misnumbered", census.misnumbered());
          out.writeBinaryField("census", answer.census().toBytes());
          out.writeBinaryField("page", answer.page().toBytes());
        });
  }

  private void outcomes(Exchange exchange, ArchiveRoutes archives) {
    var asked = AccountRequest.read(exchange, testimony.lanes(), "slots");
    List<Long> slots = asked.json().list("slots", JsonValue::number);
    require(
        !slots.isEmpty()
            && slots.size() <= Outcomes.MAX_ITEMS
            && slots.stream().allMatch(slot -> slot >= 0 && slot <= Decoder.MAX_NUMBER),
        "'slots' must list from 1 to " + Outcomes.MAX_ITEMS + " slots.");
    if (!testimony.holds(asked.lane())) {
      archives.forward(exchange, asked.lane(), ArchivePaths.OUTCOMES);
      return;
    }
    ArchiveRoutes.respond(
        exchange,
        ColdRead.PUBLIC
            .run(
                () -> Optional.of(testimony.outcomes(asked.tag(), asked.lane(), slots)),
                archives.readers())
            .thenCompose(
                asking ->
                    asking
                        .orElse(completedFuture(Optional.empty()))
                        .exceptionally(_ -> Optional.empty()))
            .thenApply(
                word ->
                    Optional.of(
                        word.map(its -> describe(its.slots(), its.word()))
                            .orElseGet(TestimonyRoutes::notNow))));
  }

  private static Response notNow() {
    return Problem.unavailable(
            "This watch has not copied those slots yet, or cannot read the ledger. Ask another.")
        .response();
  }

  private static Response describe(List<Long> slots, WatchWord<Outcomes> word) {
    Outcomes outcomes = word.message();
    return Response.json(
        out -> {
          out.writeNumberField("lane", outcomes.lane());
          out.writeNumberField("height", outcomes.height());
          out.writeArrayFieldStart("outcomes");
          for (int i = 0; i < slots.size(); i++) {
            out.writeStartObject();
            out.writeNumberField("slot", slots.get(i));
            out.writeStringField("outcome", outcomes.items().get(i).outcome().code());
            out.writeEndObject();
          }
          out.writeEndArray();
          out.writeBinaryField("proof", word.toBytes());
        });
  }
}
