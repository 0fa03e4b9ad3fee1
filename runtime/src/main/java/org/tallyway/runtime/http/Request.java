package org.tallyway.runtime.http;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * A request for an {@link HttpClient} to send.
 *
 * @param server scheme, host and port, and any path prefix
 * @param path the rest of the path, with its query already encoded
 * @param timeout for the whole exchange, connecting included
 */
public record Request(
    String method,
    URI server,
    String path,
    Map<String, String> headers,
    byte[] body,
    Duration timeout) {
  /** Says {@code instant} or {@code bulk}. */
  public static final String PRIORITY_HEADER = "tallyway-priority";

  /** With any value, says that the caller's cash-outs have been queueing for this server. */
  public static final String BACKLOG_HEADER = "tallyway-backlog";

  private static final Map<String, String> JSON = Map.of("content-type", "application/json");
  private static final byte[] EMPTY = {};

  public static Request get(URI server, String path, Duration timeout) {
    return new Request("GET", server, path, Map.of(), EMPTY, timeout);
  }

  public static Request post(URI server, String path, byte[] json, Duration timeout) {
    return new Request("POST", server, path, JSON, json, timeout);
  }

  /** A copy with one more header, whose name is in lower case. */
  public Request withBody(String contentType, byte[] other) {
    return new Request(method, server, path, headers, other, timeout)
        .withHeader("content-type", contentType);
  }

  public Request withHeader(String name, String value) {
    var more = new HashMap<>(headers);
    more.put(name, value);
    return new Request(method, server, path, more, body, timeout);
  }

  boolean isBulk() {
    return "bulk".equals(headers.get(PRIORITY_HEADER));
  }

  public Request withToken(String token) {
    return withHeader("authorization", "Bearer " + token);
  }

  /** Leaves out the headers, which may hold a token. */
  @Override
  public String toString() {
    return method + " " + server + path;
  }
}
