package org.tallyway.client.statement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.wire.InvalidException;

/** Reads one lane's entries in order, taking each from the first source that has a true one. */
final class LaneReader {
  /** A source that fails this often in a row is asked no more. */
  private static final int MAX_FAILURES = 3;

  /** How long to wait for the sources' word on entries beyond the count. */
  private static final Duration CROSS_CHECK_PATIENCE = Duration.ofSeconds(2);

  private static final int CROSS_CHECK_ENTRIES = 16;

  /**
   * How many ordinals past the last entry are asked for. A count may be far too high, and a log may
   * give empty pages for all of it.
   */
  private static final int LONGEST_SEARCH = 16_384;

  private final AccountHistory history;
  private final Passbook passbook;
  private final int lane;
  private final long count;
  private final long windows;
  private final List<Feed> feeds;
  private final List<CompletableFuture<Optional<List<CertifiedEntry>>>> beyondCount;
  private final CensusReader bySlot;
  private long ordinal = 1;

  /**
   * @param censuses what the watches have counted
   * @param witnesses asked for entries just past the count, in case they are too old for a census
   */
  LaneReader(
      AccountHistory history,
      Passbook passbook,
      CertifiedCount counted,
      List<HistorySource> sources,
      List<CensusPoll.Reply> censuses,
      List<HistorySource> witnesses) {
    this.history = history;
    this.passbook = passbook;
    lane = counted.window().lane();
    count = counted.count().proof().count();
    windows = counted.windows();
    feeds = sources.stream().map(Feed::new).toList();
    boolean disputed = censuses.stream().anyMatch(reply -> disputes(reply.census()));
    bySlot =
        CensusReader.ofCounted(disputed ? censuses : List.of(), this::accept, history::fellSilent);
    beyondCount =
        witnesses.stream()
            .map(
                source ->
                    source
                        .entries(count + 1, CROSS_CHECK_ENTRIES)
                        .completeOnTimeout(
                            Optional.empty(),
                            CROSS_CHECK_PATIENCE.toMillis(),
                            TimeUnit.MILLISECONDS))
            .toList();
  }

  /** The next entry that any source can prove. Those that none can are gaps, if one answered. */
  Optional<StatementEntry> next() {
    return bySlot.next().or(this::nextByOrdinal);
  }

  private boolean disputes(Census census) {
    return census.misnumbered() > 0 || census.leaves() > count;
  }

  private Optional<StatementEntry> nextByOrdinal() {
    ordinal = Math.max(ordinal, history.nextOrdinal(lane));
    long last = Math.min(count, history.nextOrdinal(lane) + LONGEST_SEARCH);
    while (ordinal <= last && feeds.stream().anyMatch(Feed::isAlive)) {
      long wanted = ordinal++;
      for (Feed feed : feeds) {
        Optional<StatementEntry> entry = feed.take(wanted).flatMap(this::accept);
        if (entry.isPresent()) {
          return entry;
        }
      }
      ordinal = feeds.stream().mapToLong(feed -> feed.mayHaveAfter(wanted)).min().orElseThrow();
    }
    if (feeds.stream().noneMatch(Feed::isAlive)) {
      history.couldNotFetch(lane, feeds.stream().mapToLong(feed -> feed.pageEnd).max().orElse(1));
    }
    return nextUncounted();
  }

  private Optional<StatementEntry> nextUncounted() {
    for (var reply : beyondCount) {
      for (CertifiedEntry offered : reply.join().orElse(List.of())) {
        Optional<StatementEntry> entry = accept(offered);
        if (entry.isPresent()) {
          return entry;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<StatementEntry> accept(CertifiedEntry offered) {
    return offered.entry().window().window() < windows
        ? accept(offered, lane, history, passbook)
        : Optional.empty();
  }

  /** Empty if the entry is false, out of turn or too new. */
  static Optional<StatementEntry> accept(
      CertifiedEntry offered, int lane, AccountHistory history, Passbook passbook) {
    if (offered.entry().window().lane() != lane) {
      return Optional.empty();
    }
    try {
      Hash key = passbook.bodyKey(offered.entry().body().salt());
      return Optional.of(history.accept(offered, Optional.of(key)));
    } catch (InvalidException falseOrTooNew) {
      return Optional.empty();
    }
  }

  /** One source, and the last page that it gave. */
  private final class Feed {
    private final HistorySource source;
    private final NavigableMap<Long, CertifiedEntry> page = new TreeMap<>();
    private long pageEnd = 1;
    private int failures;

    /** The pages from {@code pageEnd} on that are already on their way. */
    private final Queue<CompletableFuture<Optional<HistorySource.Page>>> asked = new ArrayDeque<>();

    Feed(HistorySource source) {
      this.source = source;
    }

    boolean isAlive() {
      return failures < MAX_FAILURES;
    }

    Optional<CertifiedEntry> take(long wanted) {
      while (wanted >= pageEnd && isAlive()) {
        fetchFrom(wanted);
      }
      return Optional.ofNullable(page.remove(wanted));
    }

    long mayHaveAfter(long wanted) {
      Long held = page.higherKey(wanted);
      return held != null ? held : isAlive() ? Math.max(wanted + 1, pageEnd) : Long.MAX_VALUE;
    }

    private void fetchFrom(long first) {
      if (first != pageEnd) {
        asked.clear();
      }
      askAhead(first);
      page.clear();
      try {
        HistorySource.Page reply = asked.remove().join().orElseThrow(LaneReader::noAnswer);
        for (CertifiedEntry entry : reply.entries()) {
          page.put(entry.leaf().ordinal(), entry);
        }
        long end = first + source.pageSize();
        if (reply.windows() < windows && !page.containsKey(end - 1)) {
          // A source that is behind has not answered for anything after its last entry.
          page.keySet().removeIf(given -> given < first || given >= first + source.pageSize());
          if (page.isEmpty()) {
            throw noAnswer();
          }
          end = page.lastKey() + 1;
          asked.clear();
        }
        pageEnd = end;
        failures = 0;
      } catch (InvalidException silentOrMalformed) {
        asked.clear();
        failures++;
      }
    }

    private void askAhead(long first) {
      int size = source.pageSize();
      for (long from = first + (long) asked.size() * size;
          from <= count && asked.size() < source.pagesAtOnce();
          from += size) {
        asked.add(source.page(from, (int) Math.min(size, count - from + 1)));
      }
    }
  }

  private static InvalidException noAnswer() {
    return new InvalidException("the source did not answer");
  }
}
