package org.tallyway.ledger;

import java.util.ArrayList;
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
 */
public record Pins(
    Map<String, PublicKey> counted, List<PublicKey> uncounted, Predicate<PublicKey> ruledOut) {
  /**
   * @param listed the trust file's watches
   * @param own the keys in this replica's settings
   */
  public static Pins of(
      List<Node> listed,
      Set<PublicKey> own,
      Predicate<PublicKey> counts,
      Predicate<PublicKey> ruledOut) {
    var counted = new TreeMap<String, PublicKey>();
    for (Node watch : listed) {
      if (counts.test(watch.publicKey())) {
        counted.put(watch.name(), watch.publicKey());
      }
    }
    var uncounted = new ArrayList<>(own);
    uncounted.removeIf(key -> counted.containsValue(key) || ruledOut.test(key));
    return new Pins(counted, uncounted, ruledOut);
  }

  boolean counts(String watch) {
    return counted.containsKey(watch);
  }
}
