package org.tallyway.client.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.tallyway.client.Patience;
import org.tallyway.protocol.statement.RelevantConvictions;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.protocol.wire.InvalidException;

/**
 * For a statement that could not read every conviction, reads those that the watches name. Any
 * watch may be the honest one, so all that answer must be up to date, and all their picks are read.
 */
record RelevantConvictionsFetch(
    AccountHistory history, List<AccountWitness> watches, Duration patience) {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** It blocks, and leaves convictions unread if a watch is behind or one cannot be had. */
  void completeFrom(ConvictionSource source) {
    long wanted = history.knownConvictions();
    long deadlineNanos = Patience.deadline(System.nanoTime(), patience);
    Map<AccountWitness, WatchWord<RelevantConvictions>> words = new LinkedHashMap<>();
    ask(wanted, words);
    while (anyIsBehind(wanted, words) && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      ask(wanted, words);
    }
    if (words.isEmpty() || anyIsBehind(wanted, words)) {
      return;
    }
    try {
      for (WatchWord<RelevantConvictions> word : words.values()) {
        for (long index : word.message().indexes()) {
          if (!history.holdsConviction(index)) {
            source.at(index).ifPresent(history::accept);
          }
          require(history.holdsConviction(index), "the board did not give it");
        }
      }
      history.acceptRelevant(words.values().iterator().next());
    } catch (InvalidException _) {
      // The verdict says that convictions are unread.
    }
  }

  private static boolean anyIsBehind(
      long wanted, Map<AccountWitness, WatchWord<RelevantConvictions>> words) {
    return words.values().stream().anyMatch(word -> word.message().convictions() < wanted);
  }

  private void ask(long wanted, Map<AccountWitness, WatchWord<RelevantConvictions>> words) {
    var asked = watches.stream().map(watch -> watch.relevantAmong(wanted)).toList();
    for (int i = 0; i < watches.size(); i++) {
      AccountWitness watch = watches.get(i);
      asked
          .get(i)
          .join()
          .filter(word -> isSound(word, wanted))
          .ifPresent(word -> words.put(watch, word));
    }
  }

  private boolean isSound(WatchWord<RelevantConvictions> word, long wanted) {
    try {
      return history.verify(word).convictions() <= wanted;
    } catch (InvalidException falseWord) {
      return false;
    }
  }
}
