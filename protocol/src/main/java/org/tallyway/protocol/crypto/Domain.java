package org.tallyway.protocol.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Locale;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The tag that leads each signed or hashed message, so that no message can pass as another kind.
 * The tag is {@code tw1/}, the name in lower case, and a zero byte.
 */
public enum Domain {
  GENESIS,
  LOG_ID,
  ID,
  PASSBOOK,
  PASSBOOK_CHECK,
  TOKEN,
  TAG,
  SALT,
  KEY,
  BODY,
  BATCH,
  RESERVATION,
  TENURE,
  RECORDED,
  PLEDGE,
  DELIVERY,
  COMPLAINT,
  HELD,
  SEAL,
  BLOCK,
  STATUS,
  ORDER,
  VOUCH,
  DEMAND,
  FILING,
  CASE,
  PROPOSAL,
  ACKNOWLEDGEMENT,
  TERM,
  CENSUS,
  RELEVANT,
  OUTCOMES,
  LOCK,
  PINNING,
  MARK,
  AMENDMENT,
  JOURNAL,
  FREEZES;

  @SuppressWarnings("ImmutableEnumChecker") // Never handed out or changed.
  private final byte[] tag = ("tw1/" + name().toLowerCase(Locale.ROOT) + "\0").getBytes(US_ASCII);

  public Hash hash(byte[] data) {
    return Sha256.of(tag, data);
  }

  public Hash hmac(Hash key, byte[] data) {
    return Sha256.hmac(key, tag, data);
  }

  /** The bytes to sign: this tag, the deployment's fingerprint or a lane's log id, the fields. */
  public byte[] message(Hash scope, Wire fields) {
    return new Encoder().raw(tag).put(scope).put(fields).toArray();
  }
}
