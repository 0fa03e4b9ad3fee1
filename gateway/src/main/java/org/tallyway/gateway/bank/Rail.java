package org.tallyway.gateway.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.random.RandomGenerator;
import org.tallyway.protocol.crypto.Sha256;

/**
 * Tells one rail's attempts from another's, by a mark in the top 16 bits of their numbers. Numbers
 * stay in the ledger for as long as a payment is in doubt, so the mark's formula must never change.
 */
final class Rail {
  private static final int RANDOM_BITS = 48;

  private final long nameHash;

  Rail(String name) {
    nameHash = Sha256.of(name.getBytes(UTF_8)).w0();
  }

  Attempt newAttempt(String reference, RandomGenerator random) {
    return new Attempt(
        reference, (markFor(reference) << RANDOM_BITS) | random.nextLong(1L << RANDOM_BITS));
  }

  boolean made(Attempt attempt) {
    return (attempt.number() >>> RANDOM_BITS) == markFor(attempt.reference());
  }

  /** It varies with the payment, since a bank's report may name a transfer by its number alone. */
  private long markFor(String reference) {
    return (nameHash ^ reference.hashCode()) & 0xffff;
  }
}
