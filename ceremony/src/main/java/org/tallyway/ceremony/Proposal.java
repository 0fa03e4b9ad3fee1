package org.tallyway.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.KnownBank;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Names;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.Vetting;

/** A change to a deployment and the nodes that come with it, before it has a number. */
public record Proposal(Change change, Listing listing) {
  public static Proposal of(Change change) {
    return new Proposal(change, Listing.EMPTY);
  }

  /** Uses the bank's key in the directory, and makes one if there is none. */
  public static Proposal addBank(PartyDirectory files, String bank) {
    return addBank(files, bank, Optional.empty());
  }

  /**
   * The same for one that may have been retired, and comes back as real or as a mirror as it was.
   */
  public static Proposal addBank(PartyDirectory files, String bank, Optional<KnownBank> before) {
    Path key = files.bankKey(Names.require(bank));
    if (!Files.exists(key)) {
      var _ = KeyFiles.createBankKey(key);
    }
    String check = KeyFiles.checkOf(KeyFiles.unlistedBankKey(files, bank));
    KnownBank added =
        before
            .filter(known -> known.checkOfKey().equals(check))
            .orElse(KnownBank.added(bank, check));
    return of(new Change.AddBank(bank, added.keyCheck()));
  }

  /** Adds the lanes or shards whose nodes the trust file lists ahead of their amendment. */
  public static Proposal addGroups(Trust trust, Role role) {
    List<Node> nodes = trust.nodes(role).stream().filter(trust::awaitsAmendment).toList();
    int groups =
        1
            + nodes.stream()
                .mapToInt(Node::group)
                .max()
                .orElseThrow(
                    () ->
                        new ConfigException(
                            "the nodes",
                            "no " + role.label() + " node is of a new group",
                            "Name the replicas of each group that you add."));
    return new Proposal(
        role == Role.LOG ? new Change.AddLanes(groups) : new Change.AddShards(groups),
        Listing.of(nodes));
  }

  /** Gives the seat of the party named to the one whose card this is. */
  public static Proposal replaceParty(Trust trust, String outgoing, Card incoming) {
    List<String> sitting = trust.nodes(Role.BOARD).stream().map(Node::party).toList();
    if (!sitting.contains(outgoing)) {
      throw new ConfigException(
          outgoing, "it holds no seat", "Name one of " + String.join(", ", sitting) + ".");
    }
    if (!incoming.party().roles().equals(List.of(Role.BOARD)) || incoming.nodes().size() != 1) {
      throw new ConfigException(
          "the card of " + incoming.party().name(),
          "it must list one board node, and nothing else",
          "Have that party run `tallyway init party` again, in a new directory.");
    }
    Node node = incoming.nodes().getFirst();
    boolean isKnown =
        trust.parties().stream()
            .anyMatch(
                party ->
                    party.name().equals(node.party())
                        && party.authority().equals(incoming.party().authority()));
    return new Proposal(
        new Change.ReplaceParty(
            sitting.indexOf(outgoing), new Genesis.Party(node.party(), node.publicKey())),
        new Listing(
            JsonFiles.VERSION,
            isKnown ? List.of() : List.of(incoming.party()),
            List.of(node),
            List.of()));
  }

  /** Publishes a party's nodes as the trust file lists them, less those that are gone. */
  public static Proposal listNodes(Trust trust, String party, List<String> gone) {
    List<Node> own =
        trust.nodes().stream()
            .filter(node -> node.party().equals(party) && !trust.awaitsAmendment(node))
            .filter(node -> !gone.contains(node.name()))
            .toList();
    return new Proposal(
        new Change.ListNodes(party), new Listing(JsonFiles.VERSION, List.of(), own, gone));
  }

  /** As the next amendment, with no signature yet. Refuses one that does not fit the deployment. */
  public SignedAmendment numbered(Trust trust, long notBeforeHeight) {
    var amendment =
        SignedAmendment.propose(
            trust.charter().amendments().size(), notBeforeHeight, change, listing.toBytes());
    Vetting.checkContent(trust, amendment);
    return amendment;
  }
}
