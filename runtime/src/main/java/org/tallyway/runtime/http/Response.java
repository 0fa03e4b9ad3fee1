package org.tallyway.runtime.http;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.json.Json;

/**
 * An HTTP response, as a server sends it or a client gets it.
 *
 * @param headers by lower-case name
 */
public record Response(int status, Map<String, String> headers, byte[] body) {
  /** Present when the node is about to stop, so that callers move on before it refuses them. */
  public static final String LEAVING_HEADER = "tallyway-leaving";

  /** Present when a log node knows of no leader, so that callers look for one. */
  public static final String NO_LEADER_HEADER = "tallyway-no-leader";

  /** Beside the name of a leader: the term in which the answering node heard of it. */
  public static final String TERM_HEADER = "tallyway-term";

  private static final Map<String, String> JSON =
      Map.of("content-type", "application/json", "cache-control", "no-store");

  public static Response of(int status, String contentType, byte[] body) {
    return new Response(status, Map.of("content-type", contentType), body);
  }

  public static Response json(int status, byte[] body) {
    return new Response(status, JSON, body);
  }

  /** A 200 whose body is one JSON object. */
  public static Response json(Json.Fields fields) {
    return json(200, Json.object(fields));
  }

  /** A copy with one more header, whose name is in lower case. */
  public Response withHeader(String name, String value) {
    var more = new HashMap<>(headers);
    more.put(name, value);
    return new Response(status, more, body);
  }

  /** The content type of results in bytes, which come as they are known. */
  public static final String RECORDS_TYPE = "application/vnd.tallyway.results";

  /** Whether it is results that come as they are known: in bytes, or as a {@link ListAnswer}. */
  public boolean isStreamed() {
    String type = header("content-type");
    return status == 200
        && type != null
        && (type.equals(RECORDS_TYPE)
            || type.regionMatches(true, 0, ResultStream.TYPE, 0, ResultStream.TYPE.length()));
  }

  public @Nullable String header(String lowerCaseName) {
    return headers.get(lowerCaseName);
  }
}
