package org.tallyway.client.amend;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;

/**
 * The amendments that board nodes have saved. No certificate covers them, so one counts only if two
 * nodes give it and they are most of those that give any.
 */
public final class Recollection {
  public static final String PATH = "/v1/amendments/saved";

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int WITNESSES = 2;
  private static final String FIELD = "enacted";

  private Recollection() {}

  public static byte[] toJson(Optional<Enacted> enacted) {
    return Json.object(
        out -> {
          if (enacted.isPresent()) {
            out.writeBinaryField(FIELD, enacted.get().toBytes());
          }
        });
  }

  /** The trust after the last change of seats that {@code known} lacks, if there is one. */
  public static CompletableFuture<Optional<Trust>> upToSeatChange(Trust known, HttpClient http) {
    return askForNext(known, http)
        .thenCompose(
            said -> {
              Optional<Enacted> agreed = agreed(said);
              Trust after = known.amendedBy(agreed.stream().toList());
              if (after.equals(known)) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              Optional<Trust> reseated =
                  agreed.filter(its -> its.change() instanceof Change.ReplaceParty).map(_ -> after);
              return upToSeatChange(after, http).thenApply(later -> later.or(() -> reseated));
            });
  }

  private static Optional<Enacted> agreed(List<Enacted> said) {
    return said.stream()
        .filter(each -> Collections.frequency(said, each) >= WITNESSES)
        .filter(each -> 2 * Collections.frequency(said, each) > said.size())
        .findFirst();
  }

  private static CompletableFuture<List<Enacted>> askForNext(Trust trust, HttpClient http) {
    String path = PATH + "?place=" + trust.charter().amendments().size();
    List<CompletableFuture<HttpResult>> asked =
        trust.nodes(Role.BOARD).stream()
            .map(node -> http.send(Request.get(node.url(), path, TIMEOUT)))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> asked.stream().flatMap(each -> read(each.join()).stream()).toList());
  }

  private static Optional<Enacted> read(HttpResult result) {
    try {
      return result instanceof HttpResult.Answered(Response reply) && reply.status() == 200
          ? Optional.of(Decoder.parse(Json.parse(reply.body()).bytes(FIELD), Enacted::decode))
          : Optional.empty();
    } catch (InvalidException | JsonException unreadable) {
      return Optional.empty();
    }
  }
}
