package org.tallyway.watch.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.window.Vouch;

/** A set of windows, in no more spans than a vouch has room for. */
final class WindowSpans {
  private final List<Vouch.Span> spans = new ArrayList<>();

  /** In order, with none touching the next. */
  List<Vouch.Span> list() {
    return List.copyOf(spans);
  }

  boolean contains(long window) {
    return next(window).equals(Optional.of(window));
  }

  /** The first from this window on. */
  Optional<Long> next(long window) {
    return spans.stream()
        .filter(span -> span.last() >= window)
        .findFirst()
        .map(span -> Math.max(span.first(), window));
  }

  void clear() {
    spans.clear();
  }

  void add(long window) {
    addAll(List.of(new Vouch.Span(window, window)));
  }

  void addAll(Collection<Vouch.Span> more) {
    spans.addAll(more);
    spans.sort(Comparator.comparingLong(Vouch.Span::first));
    var joined = new ArrayList<Vouch.Span>();
    for (Vouch.Span span : spans) {
      boolean touches = !joined.isEmpty() && joined.getLast().last() + 1 >= span.first();
      joined.add(touches ? join(joined.removeLast(), span) : span);
    }
    // Excluding the good windows between the oldest two is the safe error.
    while (joined.size() > Vouch.MAX_EXCLUDED) {
      joined.addFirst(join(joined.removeFirst(), joined.removeFirst()));
    }
    spans.clear();
    spans.addAll(joined);
  }

  void remove(long window) {
    var rest = new ArrayList<Vouch.Span>();
    for (Vouch.Span span : spans) {
      if (span.first() < window) {
        rest.add(new Vouch.Span(span.first(), Math.min(span.last(), window - 1)));
      }
      if (span.last() > window) {
        rest.add(new Vouch.Span(Math.max(span.first(), window + 1), span.last()));
      }
    }
    spans.clear();
    addAll(rest);
  }

  private static Vouch.Span join(Vouch.Span earlier, Vouch.Span later) {
    return new Vouch.Span(earlier.first(), Math.max(earlier.last(), later.last()));
  }
}
