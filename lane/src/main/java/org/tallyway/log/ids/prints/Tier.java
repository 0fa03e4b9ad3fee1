package org.tallyway.log.ids.prints;

/**
 * One tier of {@link Fingerprints}: a file for each of 2^{@code bits} equal ranges.
 *
 * @param capacity a file with this many entries is emptied into the next tier
 * @param filterBits the memory for each entry, in bits, with which most look-ups skip the file
 */
public record Tier(int bits, long capacity, int filterBits) {
  int fileOf(long print) {
    return (int) (print >>> (Fingerprints.BITS - bits));
  }

  Range rangeOf(int file) {
    long size = 1L << (Fingerprints.BITS - bits);
    return new Range(file * size, (file + 1) * size);
  }
}
