package org.tallyway.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Objects;
import java.util.Set;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * An order that a caller gave, as the audit feed lists it.
 *
 * @param details a JSON object with the reason and what it acted on. The log encrypts this.
 */
public record Act(long atMs, String caller, String action, Bytes details) implements Wire {
  public static final String REASON = "reason";
  public static final int MAX_REASON_BYTES = 1000;

  private static final int MAX_ACTION_BYTES = 64;

  public static Act of(
      long atMs, String caller, String action, String reason, Json.Fields subject) {
    byte[] details =
        Json.object(
            out -> {
              out.writeStringField(REASON, reason);
              subject.write(out);
            });
    return new Act(atMs, caller, action, Bytes.wrap(details));
  }

  /** A request's field for the reason, which is empty text if it is left out. Throws the 400. */
  public static String reason(JsonValue given) {
    return checked(given.isPresent() ? given.text() : "");
  }

  /** The same for a route that takes it in the query. */
  public static String reasonInQuery(Exchange call) {
    return checked(Objects.requireNonNullElse(call.parameter(REASON), ""));
  }

  public static String asQuery(String reason) {
    return reason.isEmpty() ? "" : "?reason=" + URLEncoder.encode(reason, UTF_8);
  }

  private static String checked(String reason) {
    if (reason.getBytes(UTF_8).length > MAX_REASON_BYTES) {
      throw Problem.badRequest("'reason' must be text of at most " + MAX_REASON_BYTES + " bytes.");
    }
    return reason;
  }

  /** The same for a request that has nothing else, in its body or its query. */
  public static String reasonOf(Exchange call) {
    return call.body().length == 0
        ? reasonInQuery(call)
        : reason(call.json().only(Set.of(REASON)).get(REASON), call);
  }

  /** The same for a route that takes it in either place. */
  public static String reason(JsonValue inBody, Exchange call) {
    String inQuery = reasonInQuery(call);
    if (!inQuery.isEmpty() && inBody.isPresent() && !inQuery.equals(reason(inBody))) {
      throw Problem.badRequest("Give 'reason' in the body or in the query, and not in both.");
    }
    return inQuery.isEmpty() ? reason(inBody) : inQuery;
  }

  public static Act decode(Decoder in) {
    return new Act(
        in.number(),
        in.text(Caller.MAX_NAME_BYTES),
        in.text(MAX_ACTION_BYTES),
        in.bytes(in.remaining()));
  }

  @Override
  public void encode(Encoder out) {
    out.number(atMs).text(caller).text(action).bytes(details);
  }

  public Act with(Bytes otherDetails) {
    return new Act(atMs, caller, action, otherDetails);
  }

  /** One JSON object, with the details' fields last. */
  public String json() {
    String head =
        new String(
            Json.object(
                out -> {
                  out.writeStringField("caller", caller);
                  out.writeStringField("action", action);
                  out.writeNumberField("at_ms", atMs);
                }),
            UTF_8);
    return head.substring(0, head.length() - 1)
        + ","
        + new String(details.array(), UTF_8).substring(1);
  }
}
