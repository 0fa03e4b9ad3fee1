package org.tallyway.client.brakes;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * An order that the log hold back every payment to one worker or account.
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

  /**
   * A payout that a stop could not hold back.
   *
   * @param id empty text for a caller who may not read payouts
   * @param outcome {@code NOT_SENT} if only the holder of its whole receipt can have it paid, and
   *     {@code UNKNOWN} if the ledger has not confirmed that the log's last try is refused
   */
  public record Named(String id, String reference, PaymentOutcome outcome) {
    static Named read(JsonValue json) {
      return new Named(
          json.has("id") ? json.text("id") : "",
          json.text("reference"),
          PaymentOutcome.of(json.text("outcome")));
    }

    static void write(JsonGenerator out, Named payout) throws IOException {
      out.writeStartObject();
      if (!payout.id.isEmpty()) {
        out.writeStringField("id", payout.id);
      }
      out.writeStringField("reference", payout.reference);
      out.writeStringField("outcome", Codes.of(payout.outcome));
      out.writeEndObject();
    }
  }

  /**
   * All that a stop covers and that may still be paid.
   *
   * @param first up to 500 of each lane
   */
  public record NotHeldBack(long count, List<Named> first) {
    public static final NotHeldBack NONE = new NotHeldBack(0, List.of());
    private static final String COUNT = "not_held_back";

    public static Optional<NotHeldBack> in(JsonValue json) {
      return json.has(COUNT)
          ? Optional.of(new NotHeldBack(json.number(COUNT), json.list("payouts", Named::read)))
          : Optional.empty();
    }

    public NotHeldBack plus(NotHeldBack more) {
      return new NotHeldBack(
          count + more.count, Stream.concat(first.stream(), more.first.stream()).toList());
    }

    public NotHeldBack withoutIds() {
      return new NotHeldBack(
          count, first.stream().map(each -> new Named("", each.reference, each.outcome)).toList());
    }

    public void writeFields(JsonGenerator out) throws IOException {
      out.writeNumberField(COUNT, count);
      Json.writeList(out, "payouts", first, Named::write);
    }
  }

  /**
   * The answer to an order.
   *
   * @param notHeldBack empty until an upgrade from release 0.5.0 is finished
   */
  public record InForce(Stop stop, Optional<NotHeldBack> notHeldBack) {
    public static InForce read(JsonValue json) {
      return new InForce(Stop.read(json), NotHeldBack.in(json));
    }

    public static void write(JsonGenerator out, InForce answer) throws IOException {
      out.writeStartObject();
      answer.writeFields(out);
      out.writeEndObject();
    }

    public void writeFields(JsonGenerator out) throws IOException {
      stop.writeFields(out);
      if (notHeldBack.isPresent()) {
        notHeldBack.get().writeFields(out);
      }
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
