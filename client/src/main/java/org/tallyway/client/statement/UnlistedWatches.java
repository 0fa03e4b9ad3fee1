package org.tallyway.client.statement;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.statement.WatchWord;

/**
 * Lets a saved statement outlive the keys of its watches. Its entries and convictions rest on the
 * board alone, so they still stand. But a key that is no longer listed cannot be told from one that
 * never was, so its word is only compared with the file, and is then left out.
 */
final class UnlistedWatches {
  private final Signers listed;
  private final Totals totals = new Totals();
  private boolean met;

  UnlistedWatches(Signers listed) {
    this.listed = listed;
  }

  /** The keys to check a word against, which for an unlisted watch's are its own. */
  Signers signersFor(WatchWord<?> word) {
    if (counts(word)) {
      return listed;
    }
    met = true;
    return new Signers(Set.of(word.watch()), Set.of(word.watch()));
  }

  /** The entry as far as it is believed, which is added to {@link #totals}. */
  StatementEntry believed(StatementEntry entry) {
    StatementEntry believed =
        entry.word().filter(this::counts).isPresent() ? entry : entry.untold();
    totals.add(believed);
    return believed;
  }

  Verdict.Watched believed(Verdict.Watched claimed) {
    List<Integer> lost =
        claimed.censuses().stream()
            .filter(word -> !counts(word))
            .map(WatchWord::message)
            .map(Census::lane)
            .toList();
    return new Verdict.Watched(
        claimed.censuses().stream().filter(this::counts).toList(),
        claimed.unconfirmedLanes().stream().filter(lane -> !lost.contains(lane)).toList(),
        Stream.concat(claimed.unwatchedLanes().stream(), lost.stream()).sorted().toList(),
        met);
  }

  Totals totals() {
    return totals;
  }

  private boolean counts(WatchWord<?> word) {
    return listed.watches().contains(word.watch());
  }
}
