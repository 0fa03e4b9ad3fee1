package org.tallyway.client.amend;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.runtime.config.KnownBank;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/** Why an amendment would harm a deployment if it took effect now, as far as its nodes say. */
final class Obstacles {
  private Obstacles() {}

  /** Each is a sentence. Where it is safe, a node that is down delays no change. */
  static List<String> to(SignedAmendment amendment, Trust trust, Map<Node, NodeReadiness> nodes) {
    List<String> found = new ArrayList<>();
    List<String> outdated = named(nodes, (_, its) -> its instanceof NodeReadiness.Outdated);
    if (!outdated.isEmpty()) {
      found.add("Upgrade these nodes first: " + String.join(", ", outdated) + ".");
    }
    if (amendment.change() instanceof Change.AddBank(String bank, String keyCheck)) {
      found.addAll(toBank(bank, new KnownBank(bank, keyCheck).checkOfKey(), nodes));
    } else if (amendment.change() instanceof Change.AddLanes(int lanes)) {
      found.addAll(toLanes(Listing.in(amendment).nodes(), nodes));
      // Another party's watch must not be able to veto the change.
      List<String> full = servingFewer(lanes, Role.WATCH, trust, nodes);
      if (!full.isEmpty()) {
        found.add(
            "Raise -Xmx, or add a process, for these watches: " + String.join(", ", full) + ".");
      }
    } else if (amendment.change() instanceof Change.UseShards(int shards)) {
      // One that is cut off from the board has not tried the shards, and so counts as down.
      long needed = amendment.amendment().number();
      List<String> behind =
          named(
              nodes,
              (_, its) ->
                  its instanceof NodeReadiness.Following(long known, _, _) && known < needed);
      List<String> cutOff =
          servingFewer(shards, Role.GATEWAY, trust, nodes).stream()
              .filter(name -> !behind.contains(name))
              .toList();
      if (!cutOff.isEmpty()) {
        found.add(
            "Start the new shards, and open their peer ports to "
                + String.join(", ", cutOff)
                + ".");
      }
    }
    return found;
  }

  /** Those of the payment side's nodes in a role that say they cannot serve this many. */
  private static List<String> servingFewer(
      int wanted, Role role, Trust trust, Map<Node, NodeReadiness> nodes) {
    return named(
        nodes,
        (node, its) ->
            node.role() == role
                && node.party().equals(trust.paymentSide())
                && its instanceof NodeReadiness.Following(_, _, var canServe)
                && canServe < wanted);
  }

  private static List<String> toBank(String bank, String keyCheck, Map<Node, NodeReadiness> nodes) {
    List<String> found = new ArrayList<>();
    Predicate<NodeReadiness> holds =
        its -> its instanceof NodeReadiness.Following(_, var keys, _) && keys.contains(keyCheck);
    Predicate<NodeReadiness> lacks = holds.negate().and(NodeReadiness.Following.class::isInstance);
    List<String> logs = named(nodes, (node, its) -> node.role() == Role.LOG && lacks.test(its));
    if (!logs.isEmpty()) {
      found.add("Copy keys/banks/" + bank + ".key to " + String.join(", ", logs) + ".");
    }
    if (named(nodes, (node, its) -> node.role() == Role.GATEWAY && holds.test(its)).isEmpty()
        && !named(nodes, (node, its) -> node.role() == Role.GATEWAY && lacks.test(its)).isEmpty()) {
      found.add("Give a gateway the key of " + bank + ", and add that bank to its node.json.");
    }
    return found;
  }

  private static List<String> toLanes(List<Node> listed, Map<Node, NodeReadiness> nodes) {
    List<String> found = new ArrayList<>();
    for (List<Node> lane :
        listed.stream()
            .collect(Collectors.groupingBy(Node::group, TreeMap::new, Collectors.toList()))
            .values()) {
      List<String> silent =
          named(nodes, (node, its) -> lane.contains(node) && its instanceof NodeReadiness.Silent);
      if (2 * silent.size() >= lane.size()) {
        found.add("Start " + String.join(", ", silent) + ".");
      }
    }
    return found;
  }

  static List<String> named(Map<Node, NodeReadiness> nodes, BiPredicate<Node, NodeReadiness> test) {
    return nodes.entrySet().stream()
        .filter(each -> test.test(each.getKey(), each.getValue()))
        .map(each -> each.getKey().name())
        .toList();
  }
}
