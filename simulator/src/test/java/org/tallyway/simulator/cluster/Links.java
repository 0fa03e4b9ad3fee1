package org.tallyway.simulator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Which hosts can reach which. Any number of cuts may stand at once. */
public final class Links {
  private final List<BiPredicate<String, String>> cuts = new ArrayList<>();

  /** Loses all that the first hosts send to the second, until the result is run. */
  public Runnable cut(Set<String> from, Set<String> to) {
    BiPredicate<String, String> cut =
        (sender, receiver) -> from.contains(sender) && to.contains(receiver);
    cuts.add(cut);
    return () -> cuts.remove(cut);
  }

  public boolean linked(Host one, Host other) {
    return reaches(one.name(), other.name()) && reaches(other.name(), one.name());
  }

  public boolean reaches(String from, String to) {
    for (BiPredicate<String, String> cut : cuts) {
      if (cut.test(from, to)) {
        return false;
      }
    }
    return true;
  }
}
