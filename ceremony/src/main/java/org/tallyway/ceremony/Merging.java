package org.tallyway.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Trust;

/** Takes from another party's trust file the one thing that it knows best: its own nodes. */
public final class Merging {
  private static final String ASK_AGAIN = "Ask that party for its file again.";

  private Merging() {}

  /**
   * The directory's trust file, with the sender's nodes and retired certificates as {@code file}
   * has them.
   */
  public static Trust merge(PartyDirectory files, Path file, String sender) {
    Trust own = Trust.read(files.trust());
    // An older file must not take back the nodes that amendments have listed since.
    Trust theirs = own.readSibling(file, ASK_AGAIN).amendedBy(own.charter().amendments());
    Party party = otherParty(files, own, sender);
    List<Node> offered = nodesOf(sender, theirs);
    if (!offered.stream().allMatch(node -> party.roles().contains(node.role()))) {
      throw new ConfigException(file, "it gives " + sender + " a role not its own", ASK_AGAIN);
    }
    List<Node> merged = replaced(own.nodes(), sender, offered);
    Rules.checkNodes(merged, own);
    Trust result;
    try {
      Long from = theirs.certificatesFrom().get(sender);
      result = (from == null ? own : own.retiring(sender, from)).withNodes(merged);
    } catch (IllegalArgumentException otherBoard) {
      throw new ConfigException(file, "it changes who is on the board", ASK_AGAIN);
    }
    if (!outlastsAmendments(result, theirs, sender)) {
      throw new ConfigException(
          file,
          "it has amendments that your trust file lacks, and they would undo the merge",
          "Run `tallyway amend fetch`, and then merge it again.");
    }
    return result;
  }

  /** Nodes learn amendments by themselves, and apply them over whatever their file says. */
  private static boolean outlastsAmendments(Trust merged, Trust theirs, String sender) {
    try {
      Trust amended = merged.amendedBy(theirs.charter().amendments());
      return Set.copyOf(nodesOf(sender, amended)).equals(Set.copyOf(nodesOf(sender, merged)));
    } catch (InvalidException doesNotApply) {
      return false;
    }
  }

  private static List<Node> nodesOf(String party, Trust trust) {
    return trust.nodes().stream()
        .filter(node -> node.party().equals(party))
        .map(Node::unnamed)
        .toList();
  }

  private static Party otherParty(PartyDirectory files, Trust trust, String name) {
    String self = Files.exists(files.card()) ? Card.read(files.card()).party().name() : "";
    List<String> others =
        trust.parties().stream().map(Party::name).filter(each -> !each.equals(self)).toList();
    return trust
        .party(name)
        .filter(_ -> others.contains(name))
        .orElseThrow(
            () ->
                new ConfigException(
                    "--from",
                    "it must be the other party that sent the file",
                    "Name one of " + String.join(", ", others) + "."));
  }

  /** A node that stays keeps its place, since the board's order is that of the genesis. */
  private static List<Node> replaced(List<Node> nodes, String party, List<Node> offered) {
    Map<String, Node> unplaced = new LinkedHashMap<>();
    offered.forEach(node -> unplaced.put(node.name(), node));
    List<Node> merged = new ArrayList<>();
    for (Node node : nodes) {
      Node now = node.party().equals(party) ? unplaced.remove(node.name()) : node;
      if (now != null) {
        merged.add(now);
      }
    }
    merged.addAll(unplaced.values());
    return merged;
  }
}
