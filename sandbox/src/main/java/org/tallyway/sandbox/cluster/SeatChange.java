package org.tallyway.sandbox.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.tallyway.ceremony.Card;
import org.tallyway.ceremony.NewParty;
import org.tallyway.ceremony.Newcomer;
import org.tallyway.ceremony.Proposal;
import org.tallyway.ceremony.Seat;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.SavedAmendments;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.store.FileWork;

/**
 * Gives the seat of one of a sandbox deployment's board nodes to a new party on the same machine.
 * Only that machine's copy of the directory gets the new party's keys. It is safe to repeat.
 */
final class SeatChange {
  private final Path directory;
  private final String leaver;

  /** Refuses a node that never had a seat. */
  SeatChange(Path directory, String leaver, LocalCluster here) {
    this.directory = directory;
    this.leaver = leaver;
    List<String> seated =
        here.nodes(Role.BOARD).stream().map(local -> local.node().name()).toList();
    if (!seated.contains(leaver) && !here.leavers().containsKey(leaver)) {
      throw new ConfigException(
          "--replace",
          leaver + " is not one of this machine's board nodes",
          "Run it where that node is, or name one of " + seated + ".");
    }
  }

  /**
   * Saves in the directory a change of seat that its board nodes have learnt of. An interrupted run
   * can leave one unsaved, and the old node is then never ready again.
   */
  static void takeUpEnacted(Path directory, Trust trust) {
    int known = trust.charter().amendments().size();
    trust.nodes(Role.BOARD).stream()
        .map(node -> savedBy(node, directory))
        .filter(saved -> saved.size() > known)
        .filter(saved -> saved.get(known).change() instanceof Change.ReplaceParty)
        .findFirst()
        .ifPresent(
            saved -> LocalCluster.publish(directory, trust.amendedBy(saved.subList(0, known + 1))));
  }

  private static List<Enacted> savedBy(Node node, Path directory) {
    try {
      return SavedAmendments.of(PartyDirectory.within(directory, node.party()), node.name());
    } catch (ConfigException damaged) {
      return List.of();
    }
  }

  /** Makes the newcomer's files, if the leaver still has its seat. */
  Optional<Proposal> next(Trust trust) {
    return trust
        .node(leaver)
        .map(node -> Proposal.replaceParty(trust, node.party(), prepare(trust, node)));
  }

  private Card prepare(Trust trust, Node leaving) {
    int earlier =
        (int)
            trust.charter().amendments().stream()
                .filter(each -> each.change() instanceof Change.ReplaceParty)
                .count();
    Seat seat = Shape.of(trust).newcomer(earlier, leaving.httpAddress().host());
    String party = "party-" + (Genesis.PARTIES + earlier);
    PartyDirectory files = PartyDirectory.within(directory, party);
    if (seat.http().loopback()) {
      Ports.requireFree(seat, "Stop what uses it, and run this again.");
    }
    if (!Files.exists(files.card())) {
      NewParty.create(files, party, List.of(seat), List.of());
    }
    if (!Files.exists(files.settings(seat.name()))) {
      Node node = Newcomer.join(files, trust, trust.fingerprint(), Optional.of(trust));
      FileWork.orHalt("set up " + party, () -> LocalCluster.fitToMachine(directory, List.of(node)));
    }
    return Card.read(files.card());
  }
}
