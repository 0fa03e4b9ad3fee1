package org.tallyway.client.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.gateway.InTurn;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Scope;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Tokens, freezes, stops and the audit feed, through any log node. Calls block, so make them on no
 * loop. Each throws a {@code Problem} if it is refused. If that has the reason {@link #UNKNOWN},
 * the order may have reached a part of the deployment, and then spreads by itself.
 */
public final class LogControls {
  public static final String UNKNOWN = "unknown";

  /** In a freeze or a stop: the last lifting that its sender knew of, as their list gives it. */
  public static final String SEEN = "seen";

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final String SILENCE = "No log node answers.";

  /** One late answer of a shard makes a list incomplete. */
  private static final int TRIES_FOR_A_WHOLE_LIST = 3;

  private final InTurn logs;

  public LogControls(HttpClient http, List<URI> logs, String token) {
    this.logs = new InTurn(http, logs, token);
  }

  /** Gives the new secret, which nothing can give again. */
  public String createToken(
      String name, Set<Scope> scopes, Optional<Instant> expires, String reason) {
    // Chosen here, so that asking a second node is a repeat.
    String secret = NamedToken.newSecret();
    post(
        NamedToken.PATH,
        reason,
        out -> {
          out.writeStringField("name", name);
          Json.writeList(out, "scopes", scopes, (to, scope) -> to.writeString(Codes.of(scope)));
          out.writeStringField("token", secret);
          if (expires.isPresent()) {
            out.writeNumberField("expires_at_ms", expires.get().toEpochMilli());
          }
        });
    return secret;
  }

  /** Gives a result for each worker, in order. Takes up to 10,000 accounts. */
  public List<PassbookOrder.Result> passbooks(List<PassbookOrder> workers, String reason) {
    return post(
            PassbookOrder.PATH,
            reason,
            out -> Json.writeList(out, PassbookOrder.WORKERS, workers, PassbookOrder::write))
        .list("results", PassbookOrder.Result::read);
  }

  /** Expired and revoked ones too. */
  public List<NamedToken> tokens() {
    return get(NamedToken.PATH).list("tokens", NamedToken::read);
  }

  /** Returns once no node takes the token. */
  public void revokeToken(String name, String reason) {
    delete(NamedToken.PATH, name, reason);
  }

  /** Returns once no further claim will be granted for that bank, or for any. Safe to repeat. */
  public Freeze.InForce freeze(Optional<String> bank, String reason) {
    return Freeze.InForce.read(
        brake(
            Freeze.PATH,
            reason,
            out -> {
              if (bank.isPresent()) {
                out.writeStringField("bank", bank.get());
              }
            }));
  }

  /** Those that stand. */
  public List<Freeze> freezes() {
    return listFreezes().standing();
  }

  /** The same, with whether any may be missing. */
  public Freeze.Listing listFreezes() {
    JsonValue answer = get(Freeze.PATH);
    for (int tries = 1; tries < TRIES_FOR_A_WHOLE_LIST && !answer.get("complete").bool(); tries++) {
      answer = get(Freeze.PATH);
    }
    return new Freeze.Listing(answer.list("freezes", Freeze::read), answer.get("complete").bool());
  }

  /** Safe to repeat. */
  public void unfreeze(String id, String reason) {
    delete(Freeze.PATH, id, reason);
  }

  /** As {@link #stopAndName}, for a caller who needs only the stop. */
  public Stop stop(Stop.Subject subject, Optional<Instant> until, String reason) {
    return stopAndName(subject, until, reason).stop();
  }

  /** Returns once no payment to the subject can leave but those that it names. Safe to repeat. */
  public Stop.InForce stopAndName(Stop.Subject subject, Optional<Instant> until, String reason) {
    return Stop.InForce.read(
        brake(
            Stop.PATH,
            reason,
            out -> {
              subject.writeFields(out);
              if (until.isPresent()) {
                out.writeNumberField(Stop.EXPIRES, until.get().toEpochMilli());
              }
            }));
  }

  /** Those that stand. */
  public List<Stop> stops() {
    return get(Stop.PATH).list("stops", Stop::read);
  }

  /** It lets go nothing that was held back. Safe to repeat. */
  public void unstop(String id, String reason) {
    delete(Stop.PATH, id, reason);
  }

  /** The events after a cursor, or from the first. It does not wait for any. */
  public AuditPage auditEvents(Optional<String> after) {
    return AuditPage.read(
        get(
            AuditPage.PATH
                + after.map(cursor -> "?after=" + URLEncoder.encode(cursor, UTF_8)).orElse("")));
  }

  private void delete(String path, String name, String reason) {
    String target =
        path + "/" + URLEncoder.encode(name, UTF_8) + "?reason=" + URLEncoder.encode(reason, UTF_8);
    logs.ask(log -> new Request("DELETE", log, target, Map.of(), new byte[0], TIMEOUT), SILENCE);
  }

  /**
   * Says what this caller has seen, so that a copy which is held up on its way cannot undo a later
   * lifting. A brake must not wait for a reading, so the first try has seen none. The last says
   * nothing, so that no race and no node of release 0.5.0 can turn the order away.
   */
  private JsonValue brake(String path, String reason, Json.Fields fields) {
    Optional<String> seen = Optional.of("0");
    for (int tries = 1; seen.isPresent(); tries++) {
      String said = seen.get();
      try {
        return post(
            path,
            reason,
            out -> {
              fields.write(out);
              out.writeStringField(SEEN, said);
            });
      } catch (Problem refusal) {
        if (refusal.status() != 409 && refusal.status() != 400) {
          throw refusal;
        }
        seen = tries == 1 && refusal.status() == 409 ? seenIn(path) : Optional.empty();
      }
    }
    return post(path, reason, fields);
  }

  private Optional<String> seenIn(String path) {
    try {
      return Optional.of(get(path)).filter(list -> list.has(SEEN)).map(list -> list.text(SEEN));
    } catch (Problem unread) {
      return Optional.empty();
    }
  }

  private JsonValue post(String path, String reason, Json.Fields fields) {
    byte[] body =
        Json.object(
            out -> {
              fields.write(out);
              out.writeStringField("reason", reason);
            });
    return logs.ask(log -> Request.post(log, path, body, TIMEOUT), SILENCE);
  }

  private JsonValue get(String path) {
    return logs.ask(log -> Request.get(log, path, TIMEOUT), SILENCE);
  }
}
