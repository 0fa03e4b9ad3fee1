package org.tallyway.reconcile;

import java.util.Set;

/** Follows the page numbers of a {@link Camt}'s message, or of its statements. */
final class CamtPages {
  private static final Set<String> YES = Set.of("true", "1");

  private int page;
  private boolean moreFollow;
  private boolean skipped;
  private boolean several;

  void take(String path, String text) {
    if (path.endsWith("Pgntn/PgNb")) {
      int next = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : Integer.MAX_VALUE;
      skipped |= moreFollow ? next - 1 != page : next > 1;
      several |= next != 1;
      page = next;
    } else if (path.endsWith("Pgntn/LastPgInd")) {
      moreFollow = !YES.contains(text);
      several |= moreFollow;
    }
  }

  boolean areSeveral() {
    return several;
  }

  boolean areIncomplete() {
    return skipped || moreFollow;
  }
}
