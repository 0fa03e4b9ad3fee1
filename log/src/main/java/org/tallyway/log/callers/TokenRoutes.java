package org.tallyway.log.callers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.tallyway.client.control.LogControls;
import org.tallyway.client.control.NamedToken;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.Settings;

/** Creates, lists and revokes callers' tokens. */
record TokenRoutes(
    SettingsExchange settings,
    TokenRegistrar registrar,
    NamedCallers callers,
    Acts acts,
    InstantSource clock) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Pattern SECRET =
      Pattern.compile(Pattern.quote(NamedToken.PREFIX) + "[A-Za-z0-9_-]{43}");

  /** Every node compares all of them with a leader's three times a second. */
  private static final int MAX_VALID = 500;

  void addTo(Routes routes) {
    routes.post(NamedToken.PATH, Routes.Access.MANAGE, this::create);
    routes.get(NamedToken.PATH, Routes.Access.MANAGE, this::list);
    routes
        .taking(Act.REASON)
        .delete(NamedToken.PATH + "/{name}", Routes.Access.MANAGE, this::revoke);
  }

  private void create(Exchange call) {
    JsonValue asked =
        call.json().only(Set.of("name", "scopes", "expires_at_ms", "token", Act.REASON));
    String reason = Act.reason(asked.get(Act.REASON));
    String secret = asked.has("token") ? asked.text("token") : NamedToken.newSecret();
    boolean expires = asked.has("expires_at_ms");
    var token =
        new NamedToken(
            asked.text("name"),
            NamedToken.scopesIn(asked),
            call.caller().name(),
            clock.millis(),
            expires ? asked.number("expires_at_ms") : 0,
            0);
    if (!NAME.matcher(token.name()).matches()
        || token.name().equalsIgnoreCase(Caller.OPERATOR.name())) {
      throw Problem.badRequest(
          "A token's name is up to 64 ASCII letters, digits, '.', '_' and '-', and is not 'operator'.");
    } else if (token.scopes().isEmpty()) {
      throw Problem.badRequest("Give at least one scope.");
    } else if (expires
        && (token.expiresAtMs() <= token.createdAtMs()
            || token.expiresAtMs() > Decoder.MAX_NUMBER)) {
      throw Problem.badRequest("A token's expiry must be a time in the future.");
    } else if (!SECRET.matcher(secret).matches()) {
      throw Problem.badRequest(
          "Leave 'token' out, or give 'twk1.' and 32 random bytes in base64url.");
    }
    var stored = new NamedCallers.Stored(NamedCallers.hashOf(secret), token);
    Controls.answer(
        call,
        current()
            .thenCompose(
                all ->
                    isRepeat(stored, all)
                        ? completedFuture(Settings.NONE)
                        : acts.record(
                                call.caller(),
                                "create_token",
                                reason,
                                out -> {
                                  out.writeStringField("name", token.name());
                                  Json.writeList(
                                      out,
                                      "scopes",
                                      token.scopeCodes(),
                                      JsonGenerator::writeString);
                                })
                            .thenCompose(_ -> register(stored)))
            .thenCompose(
                news ->
                    announce(
                        news,
                        out -> {
                          out.writeStringField("name", token.name());
                          out.writeStringField("token", secret);
                        })));
  }

  /** Lane 0 first hears of any revocation that has freed the name. */
  private CompletableFuture<Settings> register(NamedCallers.Stored token) {
    return settings
        .spread(Settings.NONE)
        .thenCompose(_ -> registrar.add(token))
        .thenApply(
            added -> {
              Settings tokens = added.orElseThrow(SettingsExchange::unknown);
              if (tokens.isEmpty()) {
                throw nameTaken();
              }
              return tokens;
            });
  }

  private static Problem nameTaken() {
    return new Problem(
        409, "conflict", "A valid token has that name. Revoke it, or choose another name.");
  }

  /** Throws the 409 if it is neither a repeat nor may be added. */
  private boolean isRepeat(NamedCallers.Stored wanted, Map<Hash, NamedToken> all) {
    NamedToken token = wanted.token();
    List<NamedToken> valid =
        all.values().stream().filter(each -> each.isValidAt(clock.millis())).toList();
    NamedToken earlier = all.get(wanted.secretsHash());
    if (earlier != null) {
      if (valid.contains(earlier)
          && earlier.name().equals(token.name())
          && earlier.scopes().equals(token.scopes())
          && earlier.expiresAtMs() == token.expiresAtMs()) {
        return true;
      }
      throw new Problem(409, "conflict", "That secret has been used before.");
    } else if (valid.stream().anyMatch(each -> each.name().equalsIgnoreCase(token.name()))) {
      throw nameTaken();
    } else if (valid.size() >= MAX_VALID) {
      throw new Problem(409, "conflict", "There are " + MAX_VALID + " valid tokens. Revoke some.");
    }
    return false;
  }

  private void list(Exchange call) {
    Controls.answer(
        call,
        current()
            .thenApply(
                all ->
                    out ->
                        Json.writeList(
                            out,
                            "tokens",
                            all.values().stream()
                                .sorted(Comparator.comparingLong(NamedToken::createdAtMs))
                                .toList(),
                            NamedToken::write)));
  }

  private void revoke(Exchange call) {
    String name = String.valueOf(call.parameter("name"));
    String reason = Act.reasonOf(call);
    Json.Fields subject = out -> out.writeStringField("name", name);
    if (!NAME.matcher(name).matches()) {
      throw noSuchName();
    }
    Supplier<CompletableFuture<?>> recording =
        () -> acts.recordUrgent(call.caller(), "revoke_token", reason, subject);
    long cameAtMs = clock.millis();
    Controls.answer(
        call,
        settings
            .refresh()
            .thenCompose(
                current -> {
                  if (!current) {
                    return recording.get().thenCompose(_ -> ban(name, cameAtMs));
                  } else if (callers.byHash().values().stream()
                      .noneMatch(token -> token.name().equals(name))) {
                    throw noSuchName();
                  }
                  Settings news = revocationsOf(name);
                  return news.isEmpty()
                      ? announce(news, subject)
                      : recording.get().thenCompose(_ -> announce(news, subject));
                }));
  }

  /** It is never confirmed, since the name may be mistyped, or a token dated by a fast clock. */
  private CompletableFuture<Json.Fields> ban(String name, long utcMs) {
    long throughMs =
        callers.byHash().values().stream()
            .filter(token -> token.name().equals(name))
            .mapToLong(NamedToken::createdAtMs)
            .reduce(utcMs, Math::max);
    return settings
        .commit(NamedCallers.ban(name, throughMs))
        .thenApply(
            _ -> {
              throw new Problem(
                  503,
                  LogControls.UNKNOWN,
                  "No lane is known to have its whole history. Any that has a leader has taken the revocation. Send it again later to be sure.");
            });
  }

  private Settings revocationsOf(String name) {
    Settings all = settings.known();
    return NamedCallers.in(all).stream()
        .filter(each -> each.token().name().equals(name) && each.token().revokedAtMs() == 0)
        .map(
            each ->
                new NamedCallers.Stored(each.secretsHash(), each.token().revokedAt(clock.millis()))
                    .newsTo(all))
        .reduce(Settings.NONE, Settings::with);
  }

  private static Problem noSuchName() {
    return Problem.notFound("No token has that name.");
  }

  private CompletableFuture<Map<Hash, NamedToken>> current() {
    return settings
        .refresh()
        .thenApply(
            current -> {
              if (!current) {
                throw Problem.unavailable(
                    "No lane has a leader that is known to have its whole history.");
              }
              return callers.byHash();
            });
  }

  private CompletableFuture<Json.Fields> announce(Settings news, Json.Fields answer) {
    return settings
        .announce(news)
        .thenApply(
            everywhere -> {
              if (!everywhere) {
                throw SettingsExchange.unknown();
              }
              return answer;
            });
  }
}
