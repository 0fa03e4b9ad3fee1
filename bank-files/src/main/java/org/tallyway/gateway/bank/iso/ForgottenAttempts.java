package org.tallyway.gateway.bank.iso;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.gateway.bank.Attempt;

/**
 * Finds the attempts at payments that a rollback has barred. Rulings on those come by the thousand,
 * and a folder can hold millions, so its listing is kept for a moment. No attempt that it misses
 * can leave, since the ledger holds none. Calls block.
 */
final class ForgottenAttempts {
  private static final Duration KEPT = Duration.ofSeconds(15);

  private final Records records;
  private final InstantSource clock;
  private final Map<Path, List<String>> listings = new HashMap<>();
  private Instant listedAt = Instant.EPOCH;

  ForgottenAttempts(Records records, InstantSource clock) {
    this.records = records;
    this.clock = clock;
  }

  List<Attempt> at(String reference) throws IOException {
    Path folder = records.attemptsFolderOf(reference);
    List<String> names = listings.get(folder);
    if (names == null) {
      names = Folders.names(folder, "*");
      listedAt = listings.isEmpty() ? clock.instant() : listedAt;
      listings.put(folder, names);
    }
    // The names are in order, and those that begin with "REFERENCE." lie between these two.
    return Records.attemptsIn(
        String.join(
            "\n", names.subList(placeOf(names, reference + "."), placeOf(names, reference + "/"))));
  }

  void expire() {
    if (!listings.isEmpty() && Gathering.hasPassed(KEPT, listedAt, clock.instant())) {
      listings.clear();
    }
  }

  private static int placeOf(List<String> names, String name) {
    int found = Collections.binarySearch(names, name);
    return found < 0 ? -found - 1 : found;
  }
}
