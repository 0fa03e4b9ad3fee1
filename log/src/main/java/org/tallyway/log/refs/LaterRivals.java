package org.tallyway.log.refs;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.tallyway.client.log.Families;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.ref.Chain;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.decision.Kind;

/**
 * The rows of a list that must wait until earlier ones have their parts. Rows that draw on one
 * decision keep their order within a check only if each names the one before, or if they are alike
 * in kind and {@code ref}. Any others are <em>rivals</em>, and are logged in turns. See
 * journal/linked-rows-keep-their-order.md.
 */
public final class LaterRivals {
  private final Map<String, Decision> listed = new HashMap<>();
  private final Chain logged;
  private final Set<String> loggedIds;

  /** What each rival draws on. */
  private final Map<Decision, String> rootOf = new HashMap<>();

  /**
   * @param found what the log has of the rows and of those above them. Without it, all rows of one
   *     of the {@link Families} are taken to draw on one decision.
   */
  public LaterRivals(List<Decision> list, Optional<FoundIds> found) {
    list.forEach(row -> listed.putIfAbsent(IdForms.composed(row.id()), row));
    FoundIds known = found.orElse(FoundIds.NONE);
    logged = known.chain();
    loggedIds = known.payouts().keySet();
    Map<String, List<Decision>> byRoot = new HashMap<>();
    for (List<Integer> family : Families.in(list)) {
      for (Decision row : family.stream().map(list::get).toList()) {
        if (row.ref() != null) {
          String root = found.isPresent() ? above(row).getLast() : list.get(family.getFirst()).id();
          byRoot.computeIfAbsent(IdForms.composed(root), _ -> new ArrayList<>()).add(row);
        }
      }
    }
    byRoot.forEach(
        (root, rows) -> {
          if (!keepOrder(rows)) {
            rows.forEach(row -> rootOf.put(row, root));
          }
        });
  }

  public boolean any() {
    return !rootOf.isEmpty();
  }

  public boolean has(Decision row) {
    return rootOf.containsKey(row);
  }

  /** The ids that a row's {@code ref}s lead to, nearest first, up to the first that is unknown. */
  SequencedSet<String> above(Decision row) {
    SequencedSet<String> ids = new LinkedHashSet<>();
    Decision below = row;
    while (below != null && below.ref() != null && ids.add(below.ref())) {
      String id = ids.getLast();
      below = logged.known().apply(id).orElse(listed.get(IdForms.composed(id)));
    }
    return ids;
  }

  private static boolean keepOrder(List<Decision> rows) {
    boolean branched = false;
    for (int place = 1; place < rows.size(); place++) {
      Decision before = rows.get(place - 1);
      if (areAlike(before, rows.get(place))) {
        branched = true;
      } else if (branched || !refOf(rows.get(place)).equals(IdForms.composed(before.id()))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Among rows that have yet to be logged, the places of those for later turns. A rival waits for
   * the row that it names too: logged unjudged, one that does not fit would keep a part from the
   * next, or take what the next frees.
   */
  public BitSet in(List<Decision> rows) {
    var places = new BitSet();
    Map<String, Decision> firstInTurn = new HashMap<>();
    Set<String> closed = new HashSet<>();
    Set<String> earlierIds = new HashSet<>();
    Set<String> laterIds = new HashSet<>();
    for (int place = 0; place < rows.size(); place++) {
      Decision row = rows.get(place);
      String id = IdForms.composed(row.id());
      String root = rootOf.get(row);
      if (root != null && loggedIds.contains(row.id())) {
        // It may still lack its part. All such share one turn, so that each repeat gets further.
        closed.add(root);
        earlierIds.add(id);
        continue;
      } else if (root != null) {
        Decision first = firstInTurn.putIfAbsent(root, row);
        // A hold beside an unlogged one and a release under way is logged unjudged too.
        if (earlierIds.contains(refOf(row))
            || (first != null && (row.kind() == Kind.HOLD || !areAlike(first, row)))) {
          closed.add(root);
        }
      }
      if (closed.contains(root) || laterIds.contains(id)) {
        places.set(place);
        laterIds.add(id);
      }
      earlierIds.add(id);
    }
    return places;
  }

  private static boolean areAlike(Decision one, Decision other) {
    return one.kind() == other.kind() && refOf(one).equals(refOf(other));
  }

  private static String refOf(Decision row) {
    return IdForms.composed(Objects.requireNonNull(row.ref()));
  }
}
