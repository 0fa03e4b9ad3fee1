package org.tallyway.client.statement;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.archive.ArchivePaths;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.CensusPage;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** {@link AccountWitness} over a watch's public routes. */
public record HttpWitness(HttpClient http, URI url, Hash lookupToken) implements AccountWitness {
  /** Outlasts the watch's own wait for the ledger. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Override
  public CompletableFuture<Optional<CensusPage>> census(CensusRequest request) {
    return ask(
        ArchivePaths.CENSUS,
        request.lane(),
        out -> {
          out.writeNumberField("windows", request.windows());
          out.writeNumberField("from_slot", request.fromSlot());
          out.writeNumberField("from_ordinal", request.fromOrdinal());
          out.writeNumberField("limit", request.limit());
        },
        reply ->
            new CensusPage(
                Decoder.parse(reply.bytes("census"), Census::decodeSigned),
                Decoder.parse(reply.bytes("page"), StatementPage::decode)));
  }

  @Override
  public CompletableFuture<Optional<WatchWord<Outcomes>>> outcomes(int lane, List<Long> slots) {
    return ask(
        ArchivePaths.OUTCOMES,
        lane,
        out -> Json.writeList(out, "slots", slots, (each, slot) -> each.writeNumber(slot)),
        reply -> Decoder.parse(reply.bytes("proof"), Outcomes::decodeSigned));
  }

  @Override
  public CompletableFuture<Optional<WatchWord<RelevantConvictions>>> relevantAmong(
      long convictions) {
    return ask(
        ArchivePaths.RELEVANT_CONVICTIONS,
        0,
        out -> out.writeNumberField("convictions", convictions),
        reply -> Decoder.parse(reply.bytes("proof"), RelevantConvictions::decodeSigned));
  }

  private <T> CompletableFuture<Optional<T>> ask(
      String path, int lane, Json.Fields more, Function<JsonValue, T> read) {
    byte[] body =
        Json.object(
            out -> {
              out.writeStringField("token", lookupToken.base64());
              out.writeNumberField("lane", lane);
              more.write(out);
            });
    return http.send(Request.post(url, path, body, TIMEOUT))
        .thenApply(
            result -> {
              try {
                return Optional.of(read.apply(HttpWatch.bodyOf(result)));
              } catch (Problem | InvalidException | JsonException noSoundAnswer) {
                return Optional.empty();
              }
            });
  }

  @Override
  public String toString() {
    return "HttpWitness[url=%s]".formatted(url);
  }
}
