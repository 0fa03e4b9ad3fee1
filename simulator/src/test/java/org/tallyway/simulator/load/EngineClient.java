package org.tallyway.simulator.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;

/**
 * Makes an engine's requests weigh what those that they stand for would. The door and HTTP/2's
 * windows count bytes, so each body is padded with spaces to {@link Work#SCALE} times its length.
 */
final class EngineClient extends AmendingClient {
  /** Tells the meter how many decisions a request has. */
  static final String ROWS_HEADER = "simulated-rows";

  private static final Pattern ROW = Pattern.compile("\"amount_minor\"");

  EngineClient(HttpClient inner) {
    super(inner);
  }

  @Override
  Request leaving(Request request) {
    byte[] body = request.body();
    long rows = ROW.matcher(new String(body, UTF_8)).results().count();
    if (rows == 0) {
      return request;
    }
    byte[] padded = Arrays.copyOf(body, body.length * Work.SCALE);
    Arrays.fill(padded, body.length, padded.length, (byte) ' ');
    return request
        .withBody("application/json", padded)
        .withHeader(ROWS_HEADER, Long.toString(rows));
  }
}
