package org.tallyway.client.brakes;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.OptionalLong;
import org.tallyway.runtime.json.JsonValue;

/**
 * An order that the log hold back every new payment to one worker or account.
 *
 * @param expiresAtMs when it ends by itself, if it does
 */
public record Stop(
    String id, Subject subject, String reason, String caller, long atMs, OptionalLong expiresAtMs) {
  public static final String PATH = "/v1/stops";
  public static final String EXPIRES = "expires_at_ms";

  /** Whom a stop names. An account is stopped at every bank. */
  public record Subject(boolean isAccount, String name) {
    public static final String WORKER = "worker";
    public static final String ACCOUNT = "account";

    public static Subject worker(String name) {
      return new Subject(false, name);
    }

    public static Subject account(String name) {
      return new Subject(true, name);
    }

    public static Subject read(JsonValue json) {
      return json.has(ACCOUNT) ? account(json.text(ACCOUNT)) : worker(json.text(WORKER));
    }

    /** The name of its field in JSON. */
    public String kind() {
      return isAccount ? ACCOUNT : WORKER;
    }

    public void writeFields(JsonGenerator out) throws IOException {
      out.writeStringField(kind(), name);
    }
  }

  public static Stop read(JsonValue json) {
    return new Stop(
        json.text("id"),
        Subject.read(json),
        json.text("reason"),
        json.text("caller"),
        json.number("at_ms"),
        json.has(EXPIRES) ? OptionalLong.of(json.number(EXPIRES)) : OptionalLong.empty());
  }

  public static void write(JsonGenerator out, Stop stop) throws IOException {
    out.writeStartObject();
    stop.writeFields(out);
    out.writeEndObject();
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeStringField("id", id);
    subject.writeFields(out);
    out.writeStringField("reason", reason);
    out.writeStringField("caller", caller);
    out.writeNumberField("at_ms", atMs);
    if (expiresAtMs.isPresent()) {
      out.writeNumberField(EXPIRES, expiresAtMs.getAsLong());
    }
  }

  public long endsAtMs() {
    return expiresAtMs.orElse(Long.MAX_VALUE);
  }
}
