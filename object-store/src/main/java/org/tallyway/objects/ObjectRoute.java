package org.tallyway.objects;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.RequestQueue;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * Lends a range of an object to another node. It is public, as history is. An object that is not
 * public is encrypted or keyed, and only someone who knows its hash can ask for it.
 */
public final class ObjectRoute {
  static final String PATH = "/v1/objects";

  /** Sets a missing object apart from a route that an older release lacks. */
  static final String NO_COPY = "no_copy";

  private ObjectRoute() {}

  /**
   * @param readers that many threads, which wait for the disk
   */
  public static void addTo(Routes routes, StoredObjects objects, Executor readers, int count) {
    routes
        .taking("name", "size", "hash", "offset", "length", "stores")
        .get(
            PATH,
            Routes.Access.PUBLIC,
            new RequestQueue(readers, count).running(exchange -> lend(exchange, objects)));
  }

  private static void lend(Exchange exchange, StoredObjects objects) {
    String hash = Objects.requireNonNullElse(exchange.parameter("hash"), "");
    require(hash.matches("[0-9a-f]{64}"), "'hash' must be 64 hexadecimal digits.");
    var id =
        new ObjectId(
            Objects.requireNonNullElse(exchange.parameter("name"), ""),
            exchange.number("size"),
            Hash.of(HexFormat.of().parseHex(hash)));
    long offset = exchange.number("offset");
    long length = exchange.number("length");
    require(
        length > 0
            && length <= WholeRead.PIECE_BYTES
            && offset >= 0
            && offset <= id.size() - length,
        "The range must lie within the object, and hold from 1 byte to 1 MiB.");
    exchange.reserve(length);
    objects
        .lend(
            new Range<>(id, offset, (int) length, bytes -> bytes), exchange.number("stores", 0) > 0)
        .thenAccept(read -> exchange.respond(responseTo(read)));
  }

  private static Response responseTo(ObjectRead<byte[]> read) {
    return switch (read) {
      case ObjectRead.Found<byte[]>(var bytes) ->
          Response.of(200, "application/octet-stream", bytes);
      case ObjectRead.Unavailable<byte[]> _ ->
          Problem.unavailable("The object cannot be read now.").response();
      case ObjectRead.Missing<byte[]> _, ObjectRead.Damaged<byte[]> _ ->
          new Problem(404, NO_COPY, "This node has no copy of that object.").response();
    };
  }
}
