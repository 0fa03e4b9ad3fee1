package org.tallyway.client.control;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Scope;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * A caller's token, without its secret.
 *
 * @param expiresAtMs zero if it never does
 * @param revokedAtMs zero unless it is revoked
 */
public record NamedToken(
    String name,
    Set<Scope> scopes,
    String createdBy,
    long createdAtMs,
    long expiresAtMs,
    long revokedAtMs)
    implements Wire {
  public static final String PATH = "/v1/tokens";

  /** Starts every such secret, so that a scanner finds one that has leaked. */
  public static final String PREFIX = "twk1.";

  public static String newSecret() {
    return PREFIX + Tokens.generate();
  }

  public boolean isValidAt(long utcMs) {
    return revokedAtMs == 0 && (expiresAtMs == 0 || utcMs < expiresAtMs);
  }

  /** Zero if it has no end so far. */
  public long endsAtMs() {
    return revokedAtMs == 0 ? expiresAtMs : revokedAtMs;
  }

  public NamedToken createdAt(long utcMs) {
    return new NamedToken(name, scopes, createdBy, utcMs, expiresAtMs, revokedAtMs);
  }

  public NamedToken revokedAt(long utcMs) {
    return new NamedToken(name, scopes, createdBy, createdAtMs, expiresAtMs, utcMs);
  }

  public List<String> scopeCodes() {
    return scopes.stream().sorted().map(Codes::of).toList();
  }

  public static NamedToken decode(Decoder in) {
    return new NamedToken(
        in.text(Caller.MAX_NAME_BYTES),
        Set.copyOf(in.list(Scope.values().length, from -> from.choice(Scope.values()))),
        in.text(Caller.MAX_NAME_BYTES),
        in.number(),
        in.number(),
        in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.text(name).list(scopes.stream().sorted().toList(), Encoder::choice).text(createdBy);
    out.number(createdAtMs).number(expiresAtMs).number(revokedAtMs);
  }

  static NamedToken read(JsonValue json) {
    return new NamedToken(
        json.text("name"),
        scopesIn(json),
        json.text("created_by"),
        json.number("created_at_ms"),
        json.has("expires_at_ms") ? json.number("expires_at_ms") : 0,
        json.has("revoked_at_ms") ? json.number("revoked_at_ms") : 0);
  }

  public static Set<Scope> scopesIn(JsonValue json) {
    return Set.copyOf(
        json.list(
            "scopes",
            code ->
                Stream.of(Scope.values())
                    .filter(scope -> Codes.of(scope).equals(code.text()))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new JsonException(
                                "Each of 'scopes' must be one of "
                                    + Stream.of(Scope.values()).map(Codes::of).toList()
                                    + "."))));
  }

  public static void write(JsonGenerator out, NamedToken token) throws IOException {
    out.writeStartObject();
    out.writeStringField("name", token.name);
    Json.writeList(out, "scopes", token.scopeCodes(), JsonGenerator::writeString);
    out.writeStringField("created_by", token.createdBy);
    out.writeNumberField("created_at_ms", token.createdAtMs);
    if (token.expiresAtMs != 0) {
      out.writeNumberField("expires_at_ms", token.expiresAtMs);
    }
    if (token.revokedAtMs != 0) {
      out.writeNumberField("revoked_at_ms", token.revokedAtMs);
    }
    out.writeEndObject();
  }
}
