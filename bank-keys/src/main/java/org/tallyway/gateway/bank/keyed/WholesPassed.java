package org.tallyway.gateway.bank.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.collection.LongObjectHashMap;
import java.util.List;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.crypto.Sha256;

/**
 * How many whole returns of each payment a provider's list has before the cursor. The list may have
 * millions, so references are kept as hashes. A clash could only ask a person needlessly.
 */
final class WholesPassed {
  private final LongObjectHashMap<Integer> counts = new LongObjectHashMap<>();

  int of(String reference) {
    return counts.getOrDefault(hashOf(reference), 0);
  }

  void pass(List<String> references) {
    for (String reference : references) {
      counts.put(
          hashOf(reference),
          Integer.valueOf(Math.min(of(reference) + 1, Return.Listing.MOST_EARLIER)));
    }
  }

  void clear() {
    counts.clear();
  }

  private static long hashOf(String reference) {
    return Sha256.of(reference.getBytes(UTF_8)).w0();
  }
}
