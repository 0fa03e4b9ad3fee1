package org.tallyway.reconcile;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Optional;

/** Works out the time for which a {@link Camt} surely lists every booking. */
final class CamtListing {

  /** How long after UTC's a bank's day may begin. */
  private static final Duration FURTHEST_WEST = Duration.ofHours(12);

  private final CamtPages messagePages = new CamtPages();
  private final CamtPages statementPages = new CamtPages();
  private Optional<Period> named = Optional.empty();
  private Optional<Period> days = Optional.empty();
  private Optional<Duration> behindUtc = Optional.empty();
  private boolean namedWithoutZone;

  /** Such as ends one page and begins the next. */
  private boolean hasIntermediateBalance;

  /** Takes an element of the header or of a statement. */
  void take(String path, String text) {
    if (path.contains("Pgntn/")) {
      (path.contains("/MsgPgntn/") ? messagePages : statementPages).take(path, text);
    } else if (path.startsWith("/Bal/Tp/")) {
      hasIntermediateBalance |= text.equals("INTM");
    } else if (path.endsWith("/FrDtTm")) {
      namedWithoutZone |= Period.offsetIn(text).isEmpty();
    } else if (path.endsWith("/CreDtTm")) {
      // Computers anywhere stamp their files in UTC.
      Period.offsetIn(text).filter(zone -> !zone.equals(ZoneOffset.UTC)).ifPresent(this::note);
    } else if (path.equals("/Bal/Dt/DtTm") || path.equals("/Ntry/BookgDt/DtTm")) {
      Period.offsetIn(text).ifPresent(this::note);
    }
  }

  boolean isOnePageOfSeveral() {
    return messagePages.areSeveral() || statementPages.areSeveral();
  }

  boolean lacksPages() {
    return messagePages.areIncomplete() || statementPages.areIncomplete();
  }

  void endStatement(Optional<Period> itsPeriod, Optional<Period> itsDays) {
    named = unbroken(named, itsPeriod);
    days = unbroken(days, itsDays);
  }

  /**
   * @param made the day on which it was written, for one that has no other date
   */
  Optional<Period> listed(Statement.Form document, Optional<Period> made) {
    if (isOnePageOfSeveral() || hasIntermediateBalance || document == Statement.Form.NOTIFICATION) {
      return Optional.empty();
    }
    if (named.isPresent()) {
      return namedWithoutZone ? named.map(this::inBanksZone) : named;
    }
    return days.or(() -> made)
        .map(this::inBanksZone)
        .or(() -> Optional.of(Period.ALWAYS))
        .filter(_ -> document == Statement.Form.STATEMENT);
  }

  private void note(ZoneOffset zone) {
    var behind = Duration.ofSeconds(Math.max(0, -zone.getTotalSeconds()));
    behindUtc =
        behindUtc.filter(known -> known.compareTo(behind) > 0).or(() -> Optional.of(behind));
  }

  private Period inBanksZone(Period asUtc) {
    Duration behind = behindUtc.orElse(FURTHEST_WEST);
    return new Period(asUtc.from().plus(behind), asUtc.to().plus(behind));
  }

  /** Of two with a gap between them it keeps the later, since the gap may have had bookings. */
  private static Optional<Period> unbroken(Optional<Period> one, Optional<Period> other) {
    if (one.isPresent() && other.isPresent()) {
      if (one.get().to().isBefore(other.get().from())) {
        return other;
      }
      if (other.get().to().isBefore(one.get().from())) {
        return one;
      }
    }
    return Period.spanning(one, other);
  }
}
