package org.tallyway.watch.statement;

import org.tallyway.archive.serve.AccountRequest;
import org.tallyway.archive.serve.ArchiveRoutes;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;

/** A {@link ConvictionIndex} over HTTP, for whoever has the account's look-up token. */
public record ConvictionRoute(ConvictionIndex index, SigningKey key) {
  /** Adds the route, to be run on the threads that {@code archives} reads statements on. */
  public void addTo(Routes routes, ArchiveRoutes archives) {
    routes.post(
        ArchivePaths.RELEVANT_CONVICTIONS, Routes.Access.PUBLIC, archives.offLoop(this::answer));
  }

  private void answer(Exchange exchange) {
    var asked = AccountRequest.read(exchange, 1, "convictions");
    WatchWord<RelevantConvictions> word =
        index
            .relevant(asked.tag(), asked.number("convictions", Decoder.MAX_NUMBER), key)
            .orElseThrow(() -> Problem.unavailable("This watch cannot say. Ask another."));
    exchange.respond(
        Response.json(
            out -> {
              out.writeNumberField("convictions", word.message().convictions());
              Json.writeList(
                  out,
                  "indexes",
                  word.message().indexes(),
                  (each, place) -> each.writeNumber(place));
              out.writeBinaryField("proof", word.toBytes());
            }));
  }
}
