package org.tallyway.log.callers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallyway.client.control.NamedToken;
import org.tallyway.log.book.Calendar;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.Settings;

/** Says whose a token is. The settings hold each under its secret's hash. Any thread may ask. */
final class NamedCallers {
  static final String PREFIX = "token/";

  /**
   * A ban revokes the tokens of one name that were made by a time, which is its version. It is for
   * a log that may not know all its tokens.
   */
  static final String BANS = "ban/";

  record Stored(Hash secretsHash, NamedToken token) implements Wire {
    static Stored decode(Decoder in) {
      return new Stored(Hash.decode(in), NamedToken.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.put(secretsHash).put(token);
    }

    String key() {
      return PREFIX + secretsHash.base64();
    }

    Settings newsTo(Settings all) {
      Bytes value = Bytes.wrap(toBytes());
      return token.revokedAtMs() == 0 ? all.opening(key(), value) : all.ending(key(), value);
    }
  }

  private record Read(Settings from, Map<Hash, NamedToken> byHash) {}

  private final SettingsExchange settings;
  private final Calendar clock;
  private volatile Read read = new Read(Settings.NONE, Map.of());

  NamedCallers(SettingsExchange settings, Calendar clock) {
    this.settings = settings;
    this.clock = clock;
  }

  /** A secret has 256 random bits, so a slow hash would add nothing. */
  static Hash hashOf(String secret) {
    return Sha256.of(secret.getBytes(UTF_8));
  }

  static Settings ban(String name, long utcMs) {
    return Settings.of(BANS + name, utcMs, Bytes.wrap(new byte[0]));
  }

  static long bannedThroughMs(String name, Settings all) {
    return all.versionOf(BANS + name);
  }

  /** Every token, with the bans applied. */
  static List<Stored> in(Settings all) {
    return all.under(PREFIX).values(Stored::decode).stream()
        .map(
            each -> {
              NamedToken token = each.token();
              long bannedMs = bannedThroughMs(token.name(), all);
              return token.revokedAtMs() == 0 && token.createdAtMs() <= bannedMs
                  ? new Stored(each.secretsHash(), token.revokedAt(bannedMs))
                  : each;
            })
        .toList();
  }

  /** Throws the 503 if this node may have missed a new token or a revocation. */
  Optional<Caller> find(String secret) {
    if (!secret.startsWith(NamedToken.PREFIX)) {
      return Optional.empty();
    }
    boolean current = settings.isCurrent();
    NamedToken token = byHash().get(hashOf(secret));
    boolean expires = token != null && token.expiresAtMs() != 0;
    // One fast clock must not end a token for good, and one slow clock must not prolong it.
    if (token != null && !token.isValidAt(expires ? clock.reachedMillis() : 0)) {
      return Optional.empty();
    } else if (token != null && expires && !token.isValidAt(clock.millis())) {
      throw Problem.unavailable(
          "This node cannot tell whether the token has expired; ask another.");
    } else if (!current) {
      throw Problem.unavailable(
          "This node has not heard lately which tokens are valid; ask another.");
    }
    return Optional.ofNullable(token).map(its -> new Caller(its.name(), its.scopes()));
  }

  @SuppressWarnings("ReferenceEquality") // Asked for each request, and news makes a new one.
  Map<Hash, NamedToken> byHash() {
    Settings now = settings.known();
    Read last = read;
    if (last.from() != now) {
      var tokens = new LinkedHashMap<Hash, NamedToken>();
      in(now).forEach(each -> tokens.put(each.secretsHash(), each.token()));
      last = new Read(now, tokens);
      read = last;
    }
    return last.byHash();
  }
}
