package org.tallyway.watch.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What the audit of one lane has found so far. It is saved at the same points as the mirror, so
 * after a crash the two still match.
 */
final class Findings implements Wire {
  /** One conviction takes the whole bond, so a few for each window are plenty. */
  private static final int MAX_SUSPECTS_PER_WINDOW = 4;

  private static final int MAX_SUSPECTS = 256;

  /** Is stored in place of a count of whole windows. */
  private static final long ONLY_BODIES_LOST = Decoder.MAX_NUMBER;

  /** The same, where a search follows. */
  private static final long NOTHING_LOST = ONLY_BODIES_LOST - 1;

  private final List<Vouch.Span> excluded = new ArrayList<>();
  private final List<Suspect> suspects = new ArrayList<>();
  private long checkedWindows;
  private OptionalLong stoppedAt = OptionalLong.empty();
  private volatile long wholeWindows = Long.MAX_VALUE;
  private boolean lacksBodies;
  private Optional<SearchStep> search = Optional.empty();

  /** The findings in an archive's marker, which is empty for a new archive. */
  static Findings read(byte[] marker) {
    return marker.length == 0 ? new Findings() : Decoder.parse(marker, Findings::decode);
  }

  static Findings clean(long checkedWindows) {
    var findings = new Findings();
    findings.checkedWindows = checkedWindows;
    return findings;
  }

  private static Findings decode(Decoder in) {
    var findings = new Findings();
    findings.checkedWindows = in.number();
    findings.stoppedAt = in.bool() ? OptionalLong.of(in.number()) : OptionalLong.empty();
    findings.excluded.addAll(in.list(Vouch.MAX_EXCLUDED, Vouch.Span::decode));
    findings.suspects.addAll(in.list(MAX_SUSPECTS, Suspect::decode));
    long whole = in.remaining() > 0 ? in.number() : NOTHING_LOST;
    findings.lacksBodies = whole == ONLY_BODIES_LOST;
    findings.wholeWindows = whole >= NOTHING_LOST ? Long.MAX_VALUE : whole;
    findings.search = in.remaining() > 0 ? Optional.of(SearchStep.decode(in)) : Optional.empty();
    return findings;
  }

  @Override
  public void encode(Encoder out) {
    out.number(checkedWindows).bool(stoppedAt.isPresent());
    stoppedAt.ifPresent(out::number);
    out.list(excluded).list(suspects);
    if (lacksAny() || search.isPresent()) {
      out.number(lacksAny() ? Math.min(wholeWindows, ONLY_BODIES_LOST) : NOTHING_LOST);
    }
    search.ifPresent(out::put);
  }

  Optional<SearchStep> search() {
    return search;
  }

  void searchFrom(Optional<SearchStep> step) {
    search = step;
  }

  /** How many windows have had their roots compared with the board's. */
  long checkedWindows() {
    return checkedWindows;
  }

  /** The first window with a wrong root that no person has cleared. */
  OptionalLong stoppedAt() {
    return stoppedAt;
  }

  /** The windows before the first that lacks an entry, if any does. Any thread may ask. */
  long wholeWindows() {
    return wholeWindows;
  }

  void lacksEntries(long window) {
    wholeWindows = Math.min(wholeWindows, window);
    exclude(window);
  }

  /** The counts and the census need only the leaf, so every window stays whole for them. */
  void lacksBody(long window) {
    lacksBodies = true;
    exclude(window);
  }

  boolean lacksAny() {
    return lacksBodies || wholeWindows < Long.MAX_VALUE;
  }

  List<Suspect> suspects() {
    return List.copyOf(suspects);
  }

  /** The windows up to {@code last} that failed. */
  List<Vouch.Span> excludedUpTo(long last) {
    return excluded.stream().filter(span -> span.first() <= last).toList();
  }

  /** Notes the comparison of the next window's roots. */
  void checked(boolean rootsAgree) {
    long window = checkedWindows++;
    if (!rootsAgree) {
      exclude(window);
    }
  }

  void stopAt(long window) {
    stoppedAt = OptionalLong.of(window);
  }

  void suspect(Suspect suspect) {
    exclude(suspect.window());
    long inWindow = suspects.stream().filter(other -> other.window() == suspect.window()).count();
    if (inWindow < MAX_SUSPECTS_PER_WINDOW && suspects.size() < MAX_SUSPECTS) {
      suspects.add(suspect);
    }
  }

  void judged(Suspect suspect) {
    suspects.remove(suspect);
  }

  /** Lets vouching go on. The windows that failed stay excluded. */
  void clear() {
    stoppedAt = OptionalLong.empty();
  }

  void exclude(long window) {
    excluded.add(new Vouch.Span(window, window));
    excluded.sort(Comparator.comparingLong(Vouch.Span::first));
    for (int i = excluded.size() - 1; i > 0; i--) {
      if (excluded.get(i - 1).last() + 1 >= excluded.get(i).first()) {
        joinWithNext(i - 1);
      }
    }
    // A vouch has room for only so many. Excluding the good windows between two is the safe error.
    if (excluded.size() > Vouch.MAX_EXCLUDED) {
      joinWithNext(0);
    }
  }

  private void joinWithNext(int at) {
    Vouch.Span next = excluded.remove(at + 1);
    Vouch.Span span = excluded.get(at);
    excluded.set(at, new Vouch.Span(span.first(), Math.max(span.last(), next.last())));
  }
}
