package org.tallyway.gateway.bank.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.BackOffs;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.TroubleLog;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;

/**
 * Which account a bank's secret key opens. All accounts are behind one address, and none knows
 * another's transfers or idempotency keys, so each is a rail of its own. A new key is used only
 * once Stripe has been asked about it. Any thread may ask.
 */
public final class StripeAccount {
  private static final Duration REVIEW = Duration.ofMillis(250);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

  /** An answer that named no account is checked ever more rarely, since reads are limited. */
  private static final Duration UNTIL_ASKED_AGAIN = Duration.ofSeconds(30);

  private static final Duration LONGEST_UNTIL_ASKED_AGAIN = Duration.ofDays(1);

  /**
   * @param hearsay whether the answer named no account, and so may have been a front's
   */
  private record Known(String key, String rail, boolean invalid, boolean hearsay) {}

  private final HttpClient http;
  private final URI url;
  private final String name;
  private final Supplier<String> newestKey;
  private final TroubleLog troubles;
  private final BackOffs<String> checks =
      new BackOffs<>(UNTIL_ASKED_AGAIN, LONGEST_UNTIL_ASKED_AGAIN);
  private volatile @Nullable Known known;

  /**
   * @param name begins the name of the rail
   */
  public StripeAccount(
      HttpClient http, URI url, String bank, String name, Supplier<String> newestKey) {
    this.http = http;
    this.url = URI.create(url.toString().replaceAll("/$", ""));
    this.name = name;
    this.newestKey = newestKey;
    troubles = new TroubleLog(bank);
    http.loop().execute(this::review);
  }

  /** Empty until Stripe has first answered. */
  public String rail() {
    Known now = known;
    return now == null ? "" : now.rail();
  }

  /** The rail of a gateway that had the same key, and was not told its account. */
  public Optional<String> railOfKey() {
    return Optional.ofNullable(known).map(now -> name + " " + standInFor(now.key()));
  }

  public String key() {
    Known now = known;
    return now == null ? newestKey.get() : now.key();
  }

  /**
   * Whether Stripe has just said that it does not know this key. A transfer that it denied would be
   * in doubt on a rail that no other key opens.
   */
  public boolean isInvalid(String key) {
    Known now = known;
    return now != null && now.invalid() && now.key().equals(key);
  }

  private void review() {
    String key = newestKey.get();
    Known now = known;
    if (now != null && now.key().equals(key) && stands(now)) {
      http.loop().schedule(REVIEW, this::review);
      return;
    }
    http.send(
        Request.get(url, "/v1/account", Bank.PATIENCE).withToken(key),
        result -> {
          if (result instanceof HttpResult.Answered(Response response) && isLasting(response)) {
            known =
                new Known(
                    key,
                    name
                        + " "
                        + accountIn(response).map(id -> id + modeOf(key)).orElse(standInFor(key)),
                    response.status() == 401,
                    accountIn(response).isEmpty());
            checks.failed(key, http.loop().nanoTime());
          } else if (now == null || !now.key().equals(key) || now.invalid()) {
            troubles.note(
                "did not say which account its key opens, so that key is not used yet",
                http.loop().nanoTime());
          }
          http.loop().schedule(PAUSE_AFTER_FAILURE, this::review);
        });
  }

  private boolean stands(Known now) {
    return !now.invalid()
        && (!now.hearsay() || checks.isWaiting(now.key(), http.loop().nanoTime()));
  }

  private static boolean isLasting(Response response) {
    return response.status() < 500 && response.status() != 429 && response.status() != 408;
  }

  private static Optional<String> accountIn(Response response) {
    try {
      return Optional.of(Json.parse(response.body()).text("id"))
          .filter(_ -> response.status() == 200);
    } catch (JsonException none) {
      return Optional.empty();
    }
  }

  /** An account's test mode has the same id, and transfers and idempotency keys of its own. */
  private static String modeOf(String key) {
    return key.matches("[a-z]+_test_.*") ? " test" : "";
  }

  /** A key that may not read its account is sure to open the same one only as itself. */
  private static String standInFor(String key) {
    return Sha256.of(key.getBytes(UTF_8)).hex();
  }
}
