package org.tallyway.protocol.decision;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Encoder;

/**
 * The secret that one bank shares with the operator. All its accounts' passbooks come from it.
 *
 * @param accounts what the bank says that they look like
 */
public record BankKey(Hash secret, AccountForm accounts) {
  public BankKey(Hash secret) {
    this(secret, AccountForm.USUAL);
  }

  /** Takes any spelling of the account. */
  public Passbook passbook(String account) {
    return new Passbook(
        Domain.PASSBOOK.hmac(secret, Decision.canonicalAccount(account).getBytes(US_ASCII)));
  }

  /** Hides a body's key from all but this key's holders. Locking it again gives it back. */
  public Hash lock(Hash bodyKey, Hash commitment) {
    Hash mask = Domain.LOCK.hmac(secret, commitment.raw());
    return new Hash(
        bodyKey.w0() ^ mask.w0(),
        bodyKey.w1() ^ mask.w1(),
        bodyKey.w2() ^ mask.w2(),
        bodyKey.w3() ^ mask.w3());
  }

  /** The key for what a lane stores about a slot, which must outlive that slot's entry. */
  public Hash ofSlot(long slot) {
    return Domain.LOCK.hmac(secret, new Encoder(Long.BYTES).i64(slot).toArray());
  }

  @Override
  public String toString() {
    return "BankKey";
  }
}
