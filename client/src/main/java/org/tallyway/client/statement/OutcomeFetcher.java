package org.tallyway.client.statement;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.wire.InvalidException;

/** Adds the payment side's word to one lane's entries, a signature's worth at a time. */
final class OutcomeFetcher {
  /** A watch that fails this often in a row, in whichever lanes, is asked no more. */
  private static final int MAX_FAILURES = 2;

  private final Supplier<Optional<StatementEntry>> entries;
  private final AccountHistory history;
  private final List<CensusPoll.Reply> watches;
  private final Map<AccountWitness, Integer> failures;
  private final Queue<StatementEntry> ready = new ArrayDeque<>();

  /**
   * @param watches those that answered about this lane
   * @param failures shared by the lanes of one statement
   */
  OutcomeFetcher(
      Supplier<Optional<StatementEntry>> entries,
      AccountHistory history,
      List<CensusPoll.Reply> watches,
      Map<AccountWitness, Integer> failures) {
    this.entries = entries;
    this.history = history;
    this.failures = failures;
    this.watches =
        watches.stream()
            .sorted(Comparator.comparingLong(reply -> -reply.census().windows()))
            .toList();
  }

  Optional<StatementEntry> next() {
    if (ready.isEmpty()) {
      List<StatementEntry> batch =
          Stream.generate(entries)
              .takeWhile(Optional::isPresent)
              .limit(Outcomes.MAX_ITEMS)
              .map(Optional::orElseThrow)
              .toList();
      Optional<WatchWord<Outcomes>> word = ask(batch);
      batch.forEach(entry -> ready.add(history.tell(entry, word)));
    }
    return Optional.ofNullable(ready.poll());
  }

  private Optional<WatchWord<Outcomes>> ask(List<StatementEntry> batch) {
    for (CensusPoll.Reply reply : watches) {
      List<Long> all = slotsBefore(Long.MAX_VALUE, batch);
      List<Long> counted = slotsBefore(reply.census().windows(), batch);
      if (!all.isEmpty() && failures.getOrDefault(reply.watch(), 0) < MAX_FAILURES) {
        // A census ends at a lost entry, though its watch holds the windows after that.
        Optional<WatchWord<Outcomes>> word = ask(reply, all);
        if (word.isEmpty() && counted.size() < all.size()) {
          if (counted.isEmpty()) {
            continue;
          }
          word = ask(reply, counted);
        }
        if (word.isPresent()) {
          failures.remove(reply.watch());
          return word;
        }
        failures.merge(reply.watch(), 1, Integer::sum);
      }
    }
    return Optional.empty();
  }

  private Optional<WatchWord<Outcomes>> ask(CensusPoll.Reply reply, List<Long> slots) {
    Census census = reply.census();
    return reply.watch().outcomes(census.lane(), slots).join().filter(its -> isSound(its, census));
  }

  private static List<Long> slotsBefore(long windows, List<StatementEntry> batch) {
    return batch.stream()
        .filter(entry -> entry.window().window() < windows)
        .filter(entry -> !entry.leaf().standsForMalformed())
        .map(entry -> entry.leaf().slot())
        .toList();
  }

  private boolean isSound(WatchWord<Outcomes> word, Census census) {
    try {
      history.check(word, census.lane());
      return true;
    } catch (InvalidException falseOrOld) {
      return false;
    }
  }
}
