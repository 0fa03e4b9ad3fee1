package org.tallyway.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** All tries at one wage: those that are joined by {@code replaces}, either way. */
final class Line {
  private final Set<Linked> tries = new LinkedHashSet<>();
  private final Map<Linked, Integer> depths = new HashMap<>();

  Line(Linked member, Function<IdKey, Linked> known) {
    Set<Linked> found = new LinkedHashSet<>(List.of(member));
    List<Linked> waiting = new ArrayList<>(found);
    depths.put(member, 0);
    while (!waiting.isEmpty()) {
      Linked each = waiting.removeLast();
      for (int way : new int[] {1, -1}) {
        Stream<IdKey> next =
            way > 0
                ? each.successors.stream()
                : each.isSeen() ? each.decision().replaces().stream() : Stream.empty();
        for (Linked other : next.map(known).filter(found::add).toList()) {
          depths.put(other, depthOf(each) + way);
          waiting.add(other);
        }
      }
    }
    found.stream().filter(Linked::isSeen).forEach(tries::add);
  }

  Set<Linked> tries() {
    return tries;
  }

  /** A reissue's is 1 more than that of the one that it replaces. */
  int depthOf(Linked member) {
    return depths.getOrDefault(member, 0);
  }

  /** Oldest first. */
  Comparator<Linked> order() {
    return Comparator.comparingInt(this::depthOf)
        .thenComparingLong(each -> each.decision().loggedAtMs())
        .thenComparingInt(each -> each.decision().lane())
        .thenComparingLong(each -> each.decision().slot());
  }
}
