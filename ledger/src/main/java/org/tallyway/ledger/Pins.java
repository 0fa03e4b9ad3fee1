package org.tallyway.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.runtime.config.Node;

/**
 * The payment side's pinned watches, as one replica knows them at one moment.
 *
 * @param counted the key of each watch process whose word counts, by its name
 * @param uncounted the keys that this replica pins and that are not ruled out, but which the trust
 *     file does not list or the other replicas have yet to confirm
 * @param ruledOut whether most replicas of a shard have said that they do not pin a key
 * @param ofOthers the counted processes that another party runs than this replica's
 */
public record Pins(
    Map<String, PublicKey> counted,
    List<PublicKey> uncounted,
    Predicate<PublicKey> ruledOut,
    Set<String> ofOthers) {
  /**
   * @param listed the trust file's watches
   * @param party this replica's
   * @param own the keys in this replica's settings
   */
  public static Pins of(
      List<Node> listed,
      String party,
      Set<PublicKey> own,
      Predicate<PublicKey> counts,
      Predicate<PublicKey> ruledOut) {
    var counted = new TreeMap<String, PublicKey>();
    var ofOthers = new HashSet<String>();
    for (Node watch : listed) {
      if (counts.test(watch.publicKey())) {
        counted.put(watch.name(), watch.publicKey());
        if (!watch.party().equals(party)) {
          ofOthers.add(watch.name());
        }
      }
    }
    var uncounted = new ArrayList<>(own);
    uncounted.removeIf(key -> counted.containsValue(key) || ruledOut.test(key));
    return new Pins(counted, uncounted, ruledOut, ofOthers);
  }

  boolean counts(String watch) {
    return counted.containsKey(watch);
  }
}
