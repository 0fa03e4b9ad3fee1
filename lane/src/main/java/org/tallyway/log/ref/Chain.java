package org.tallyway.log.ref;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * Follows a decision's {@code ref} to all whose money it takes. Money that is held and released is
 * still its payment's, so a claw-back takes from the decision that it names and from each payment
 * or release above that.
 *
 * @param known the decision that an id leads to, if it was found and could be opened
 */
public record Chain(Function<String, Optional<Decision>> known) {
  /** The ids on which its sources depend, nearest first, up to the first that is not known. */
  public Set<String> above(Decision follower) {
    Set<String> ids = new LinkedHashSet<>();
    Decision below = follower;
    while (below.ref() != null && ids.add(below.ref()) && follower.kind() == Kind.CLAWBACK) {
      Decision named = known.apply(below.ref()).orElse(null);
      if (named == null || !Link.REF.binds(below, named)) {
        break;
      }
      below = named;
    }
    return ids;
  }

  /** The known decisions among whose reservations it has a place, nearest first. */
  public List<String> sourcesOf(Decision follower) {
    List<String> sources = new ArrayList<>();
    Decision below = follower;
    for (String id : above(follower)) {
      Decision named = known.apply(id).orElse(null);
      if (named != null && Link.REF.binds(below, named)) {
        if (sources.isEmpty() || named.kind().paysWorker()) {
          sources.add(id);
        }
        below = named;
      }
    }
    return sources;
  }

  /**
   * How much it takes of a decision that it leads to. The log knows no rates of exchange, so in
   * another currency that is the whole of the nearest decision above it in the source's.
   */
  public long takenBy(Decision follower, Link link, Decision source) {
    if (link == Link.REPLACES) {
      return 1;
    } else if (follower.kind() == Kind.HOLD) {
      return 0;
    }
    return Stream.concat(
            Stream.of(follower), above(follower).stream().map(known).flatMap(Optional::stream))
        .filter(each -> each.currency().equals(source.currency()))
        .findFirst()
        .orElse(source)
        .amountMinor();
  }

  /** Whether it has a place among that decision's reservations of this kind. */
  public boolean leadsTo(Decision follower, Link link, Decision source) {
    return link.binds(follower, source)
        || (link == Link.REF
            && sourcesOf(follower).stream().map(known).anyMatch(Optional.of(source)::equals));
  }
}
