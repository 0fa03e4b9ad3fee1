package org.tallyway.gateway.bank.keyed;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One pass over a provider's list, which asks for page after page with no pause. */
final class PagesRead {
  private final Set<String> cursors = new HashSet<>();
  private List<?> lastItems = List.of();

  /**
   * Takes a page, and says whether its next may be new. It is not if the pass has been there, or if
   * the provider gives the same items under ever new cursors.
   */
  boolean leadsOn(String cursor, Provider.Returns page) {
    List<?> items =
        Stream.of(page.wholes(), page.parts(), page.unclear()).flatMap(List::stream).toList();
    boolean repeats = !items.isEmpty() && items.equals(lastItems);
    lastItems = items;
    cursors.add(cursor);
    return !repeats && !cursors.contains(page.next());
  }
}
