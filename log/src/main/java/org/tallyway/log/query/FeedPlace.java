package org.tallyway.log.query;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.log.book.DatedChange;
import org.tallyway.log.book.StoredBook;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How far a reader has got in one lane's feed. The date tells the history that it read from one
 * that a restore has cut short and that has gone on otherwise.
 *
 * @param lastAtMs the date of the last event seen, or 0 if it has none or an earlier release gave
 *     the cursor
 */
record FeedPlace(long seen, long lastAtMs) implements Wire {
  static final FeedPlace START = new FeedPlace(0, 0);

  private static final Pattern TEXT = Pattern.compile("([0-9]{1,15})(?:-([0-9]{1,15}))?");

  static Optional<FeedPlace> parse(String text) {
    return Optional.of(TEXT.matcher(text))
        .filter(Matcher::matches)
        .map(
            parts ->
                new FeedPlace(
                    Long.parseLong(parts.group(1)),
                    Long.parseLong(Objects.requireNonNullElse(parts.group(2), "0"))));
  }

  String text() {
    return seen + (lastAtMs == 0 ? "" : "-" + lastAtMs);
  }

  static FeedPlace decode(Decoder in) {
    return new FeedPlace(in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(seen).number(lastAtMs);
  }

  FeedPlace after(List<DatedChange> page) {
    return page.isEmpty() ? this : new FeedPlace(seen + page.size(), page.getLast().utcMs());
  }

  static FeedPlace endOf(StoredBook book) {
    long events = book.events();
    return new FeedPlace(events, dateOf(book, events).orElseThrow());
  }

  /** This place, if that book has it. */
  Optional<FeedPlace> in(StoredBook book) {
    return dateOf(book, seen).filter(ms -> lastAtMs == 0 || ms == lastAtMs).map(_ -> this);
  }

  /** The same, or else a place before every event that the reader cannot have seen. */
  Optional<FeedPlace> inOrBefore(StoredBook book) {
    if (lastAtMs == 0 || in(book).isPresent()) {
      return in(book);
    }
    // A restored book gives its events the backup's last date until its time moves on.
    long lastSharedMs = dateOf(book, countThrough(book, lastAtMs)).orElseThrow();
    long shared = countThrough(book, lastSharedMs - 1);
    return dateOf(book, shared).map(ms -> new FeedPlace(shared, ms));
  }

  /** How many of the first {@link #seen} events are dated no later. Dates never fall. */
  private long countThrough(StoredBook book, long utcMs) {
    long low = 0;
    for (long high = seen; low < high; ) {
      long middle = (low + high + 1) / 2;
      if (dateOf(book, middle).filter(ms -> ms <= utcMs).isPresent()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** That of the last of so many events, if there are so many. */
  private static Optional<Long> dateOf(StoredBook book, long count) {
    return count == 0
        ? Optional.of(0L)
        : book.changes(count - 1, 1)
            .flatMap(one -> one.stream().findFirst())
            .map(DatedChange::utcMs);
  }
}
