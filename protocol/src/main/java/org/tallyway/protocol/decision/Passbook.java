package org.tallyway.protocol.decision;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;

/** A worker's secret. It finds and opens every entry about one account, and cannot move money. */
public record Passbook(Hash secret) {
  private static final String PREFIX = "twp1.";
  private static final Pattern LATER = Pattern.compile("twp[0-9]+\\.");
  private static final int CHECK_BYTES = 4;

  /** Refuses a mistyped passbook, which would otherwise give an empty but complete statement. */
  public static Passbook parse(String text, Genesis genesis) {
    String rule = "this is not a passbook of this deployment; check that it was copied whole";
    require(
        text.startsWith(PREFIX) || !LATER.matcher(text).lookingAt(),
        "the passbook is in a newer format; upgrade Tallyway");
    require(text.startsWith(PREFIX), rule);
    byte[] bytes = Bytes.fromBase64Url(text.substring(PREFIX.length())).array();
    require(bytes.length == Hash.BYTES + CHECK_BYTES, rule);
    Passbook passbook = new Passbook(Hash.read(bytes, 0));
    require(passbook.format(genesis).equals(text), rule);
    return passbook;
  }

  public String format(Genesis genesis) {
    byte[] check = Domain.PASSBOOK_CHECK.hmac(secret, genesis.fingerprint().raw()).raw();
    return PREFIX
        + Bytes.wrap(new Encoder().put(secret).raw(check, 0, CHECK_BYTES).toArray()).base64Url();
  }

  /** What the worker shows a server to get their entries. It opens none of them. */
  public Hash lookupToken() {
    return Domain.TOKEN.hmac(secret, new byte[0]);
  }

  /** The account's public name in the log. */
  public Hash tag() {
    return tagOf(lookupToken());
  }

  public static Hash tagOf(Hash lookupToken) {
    return Domain.TAG.hash(lookupToken.raw());
  }

  public Hash bodyKey(Bytes salt) {
    return Domain.KEY.hmac(secret, salt.array());
  }

  /** The same decision always gives the same body, so a retry is known by its commitment. */
  public KeyedBody encrypt(Decision decision) {
    byte[] plaintext = decision.toBytes();
    Bytes salt =
        Bytes.wrap(Arrays.copyOf(Domain.SALT.hmac(secret, plaintext).raw(), Body.SALT_BYTES));
    Hash key = bodyKey(salt);
    return new KeyedBody(key, salt, Bytes.wrap(BodyCipher.encrypt(key, plaintext)));
  }

  @Override
  public String toString() {
    return "Passbook";
  }
}
