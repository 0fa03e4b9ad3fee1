package org.tallyway.client.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;

/**
 * The rows of a list whose order can change what is paid. Whoever cuts, routes or repeats a list
 * keeps each family in its order. See journal/linked-rows-keep-their-order.md.
 */
public final class Families {
  private Families() {}

  /**
   * What a row that names another shares with its relatives. Two rows may be related only through
   * decisions that are logged already, so its worker and its account count too.
   */
  public static List<String> tiesOf(Decision follower) {
    List<String> ties = new ArrayList<>(List.of(idTie(follower.id())));
    follower.namedIds().forEach(named -> ties.add(idTie(named)));
    ties.add("worker " + follower.worker());
    ties.add("account " + follower.bank() + " " + follower.account().toUpperCase(Locale.ROOT));
    return ties;
  }

  private static String idTie(String id) {
    return "id " + IdForms.composed(id);
  }

  /** The places of each family's rows, in order. A row that is linked to no other is in none. */
  public static List<List<Integer>> in(List<Decision> list) {
    Set<String> named = new HashSet<>(0);
    for (Decision row : list) {
      if (row.follows()) {
        named.addAll(tiesOf(row));
      }
    }
    if (named.isEmpty()) {
      return List.of();
    }
    int[] heads = IntStream.range(0, list.size()).toArray();
    Map<String, Integer> firstWith = new HashMap<>();
    List<Integer> linked = new ArrayList<>();
    for (int place = 0; place < list.size(); place++) {
      Decision row = list.get(place);
      List<String> ties = row.follows() ? tiesOf(row) : List.of(idTie(row.id()));
      if (named.contains(ties.getFirst())) {
        linked.add(place);
        for (String tie : ties) {
          Integer first = firstWith.putIfAbsent(tie, place);
          if (first != null) {
            heads[headOf(place, heads)] = headOf(first, heads);
          }
        }
      }
    }
    Map<Integer, List<Integer>> byHead = new LinkedHashMap<>();
    linked.forEach(
        place -> byHead.computeIfAbsent(headOf(place, heads), _ -> new ArrayList<>()).add(place));
    return List.copyOf(byHead.values());
  }

  private static int headOf(int place, int[] heads) {
    int head = place;
    while (heads[head] != head) {
      heads[head] = heads[heads[head]];
      head = heads[head];
    }
    return head;
  }

  /**
   * Puts whole families together in lots of at most so many places, each in order. A larger family
   * is a lot of its own.
   */
  public static List<List<Integer>> inLots(List<List<Integer>> families, int most) {
    List<List<Integer>> lots = new ArrayList<>();
    for (List<Integer> family : families) {
      if (lots.isEmpty() || lots.getLast().size() + family.size() > most) {
        lots.add(new ArrayList<>());
      }
      lots.getLast().addAll(family);
    }
    lots.forEach(lot -> lot.sort(null));
    return lots;
  }
}
