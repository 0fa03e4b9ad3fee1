package org.tallyway.spend;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.tallyway.protocol.crypto.Sha256;

/**
 * The number of one try at handing a payment to its bank. This is the only class that knows what
 * its bits mean. Lists and stores hold the bare {@code long}, and a rule that wraps one for a
 * moment keeps no object.
 *
 * <p>From the top come 16 bits that mark the <em>rail</em>, and then 48 random bits. At a bank with
 * keys, 21 of those give the minute of its <em>birth</em>, and the last says whether it is
 * <em>shared</em>. The ledger holds numbers across releases, so none of this may ever change.
 */
public record AttemptNumber(long bits) {
  /**
   * Stands for whatever a rollback made the ledger forget of a slot. No bank can be asked about it.
   */
  public static final AttemptNumber FORGOTTEN = new AttemptNumber(0);

  private static final int RAIL_SHIFT = 48;
  private static final int BIRTH_SHIFT = 27;
  private static final long MINUTES = 1 << 21;
  private static final long SHARED = 1;

  /** What stands for a rail in the other methods. */
  public static long railOf(String name) {
    return Sha256.of(name.getBytes(UTF_8)).w0();
  }

  /** Whether two rails' attempts look alike, so that one bank must never be given both. */
  public static boolean shareAMark(long rail, long other) {
    return mark(rail, "") == mark(other, "");
  }

  public static AttemptNumber draw(long rail, String reference, RandomGenerator random) {
    return new AttemptNumber(
        (mark(rail, reference) << RAIL_SHIFT) | random.nextLong(1L << RAIL_SHIFT));
  }

  public boolean isFor(long rail, String reference) {
    return (bits >>> RAIL_SHIFT) == mark(rail, reference);
  }

  /** A fresh attempt as a bank with keys needs it: with its birth, and not shared. */
  public AttemptNumber bornAt(long utcMillis) {
    return new AttemptNumber(
            (bits & ~((MINUTES - 1) << BIRTH_SHIFT)) | (minute(utcMillis) << BIRTH_SHIFT))
        .unshared();
  }

  /** It is below zero by a clock that lags the claimer's, and wraps round after two years. */
  public long ageMinutes(long utcMillis) {
    return Math.floorMod(minute(utcMillis) - (bits >>> BIRTH_SHIFT) + MINUTES / 2, MINUTES)
        - MINUTES / 2;
  }

  /**
   * The number once any gateway may send it. The ledger then no longer listens to the gateway that
   * was granted it, whose word that it sent nothing has ceased to be proof.
   */
  public AttemptNumber shared() {
    return new AttemptNumber(bits | SHARED);
  }

  /** The number as a bank with keys knows it, whoever sends it. */
  public AttemptNumber unshared() {
    return new AttemptNumber(bits & ~SHARED);
  }

  /** Whether the two differ in nothing but being shared. */
  public static boolean isSameTry(long one, long other) {
    return (one | SHARED) == (other | SHARED);
  }

  public static boolean isForgotten(long bits) {
    return bits == FORGOTTEN.bits;
  }

  /** It varies with the payment, since a bank's report may name a transfer by its number alone. */
  private static long mark(long rail, String reference) {
    return (rail ^ reference.hashCode()) & 0xffff;
  }

  private static long minute(long utcMillis) {
    return Math.floorMod(TimeUnit.MILLISECONDS.toMinutes(utcMillis), MINUTES);
  }
}
