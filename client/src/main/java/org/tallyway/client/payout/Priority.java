package org.tallyway.client.payout;

import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** Whether someone is waiting for a payment. Bulk work uses what instant payments leave. */
public enum Priority {
  INSTANT,
  BULK;

  /** A longer list is bulk, unless its sender says otherwise. */
  public static final int LONGEST_INSTANT_LIST = 100;

  public static Priority ofList(int length) {
    return length <= LONGEST_INSTANT_LIST ? INSTANT : BULK;
  }

  /** This priority, for work that may be dropped once the request's caller has gone. */
  public Urgency urgencyOf(Exchange request) {
    return new Urgency(this == INSTANT, request::isAbandoned);
  }

  public Urgency urgency() {
    return this == INSTANT ? Urgency.INSTANT : Urgency.BULK;
  }

  public static Priority of(Urgency urgency) {
    return urgency.instant() ? INSTANT : BULK;
  }

  /** The same request, with this priority in its header. */
  public Request mark(Request request) {
    return request.withHeader(Request.PRIORITY_HEADER, Codes.of(this));
  }

  /** Reads a request's header, which may be absent. */
  public static Priority read(Exchange request, int listLength) {
    String given = request.header(Request.PRIORITY_HEADER);
    return given == null ? ofList(listLength) : named(given);
  }

  /** The same, unless the request has a {@code priority} field. */
  public static Priority read(JsonValue option, Exchange request, int listLength) {
    return option.isPresent() ? named(option.text()) : read(request, listLength);
  }

  private static Priority named(String code) {
    return switch (code) {
      case "instant" -> INSTANT;
      case "bulk" -> BULK;
      default -> throw new JsonException("'priority' must be instant or bulk.");
    };
  }
}
