package org.tallyway.runtime.config;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.genesis.Genesis;

/** What an enacted amendment does to a trust file's parties, nodes and banks. */
final class Amending {
  private Amending() {}

  /**
   * Those who signed or endorsed the amendment have checked its listing, so this refuses nothing
   * that depends on what else the file lists.
   */
  static Trust apply(Trust before, Enacted next) {
    Charter charter = before.charter().with(next);
    Listing listing = Listing.in(next.signed());
    List<Node> nodes = new ArrayList<>(before.nodes());
    List<KnownBank> banks = new ArrayList<>(before.banks());
    if (next.change() instanceof Change.ReplaceParty change) {
      Node outgoing = before.nodes(Role.BOARD).get(change.seat());
      nodes.set(nodes.indexOf(outgoing), listing.nodes().getFirst());
    } else {
      nodes.removeIf(node -> listing.removed().contains(node.name()));
      listing.nodes().forEach(node -> put(nodes, node));
    }
    if (next.change() instanceof Change.AddBank(String name, String keyCheck)
        && before.bank(name).isEmpty()) {
      banks.add(new KnownBank(name, keyCheck));
    }
    return new Trust(
        before.version(),
        before.fingerprint(),
        charter,
        partiesAfter(before.parties(), next, charter),
        List.copyOf(nodes),
        List.copyOf(banks),
        before.keyCertificate(),
        before.certificatesFrom());
  }

  /** Whether an amendment of this node's own party has ever removed it. */
  static boolean removed(Charter charter, Identity node) {
    return charter.amendments().stream()
        .filter(each -> each.change().equals(new Change.ListNodes(node.party())))
        .anyMatch(each -> Listing.in(each.signed()).removed().contains(node.name()));
  }

  /**
   * Only the board's role moves. A party that runs anything else keeps its authority, so that five
   * board parties cannot make themselves the operator or the payment side.
   *
   * @param charter one that includes {@code next}
   */
  static List<Party> partiesAfter(List<Party> before, Enacted next, Charter charter) {
    if (!(next.change() instanceof Change.ReplaceParty(int seat, Genesis.Party incoming))) {
      return before;
    }
    String outgoing = charter.seatsAt(next.height()).parties().get(seat).name();
    List<Party> listed = Listing.in(next.signed()).parties();
    List<Party> after = new ArrayList<>();
    for (Party party : before) {
      List<Role> others = party.roles().stream().filter(role -> role != Role.BOARD).toList();
      if (party.name().equals(incoming.name())) {
        Party source = others.isEmpty() && !listed.isEmpty() ? listed.getFirst() : party;
        List<Role> roles = Stream.concat(Stream.of(Role.BOARD), others.stream()).toList();
        after.add(new Party(party.name(), roles, source.authority()));
      } else if (!party.name().equals(outgoing)) {
        after.add(party);
      } else if (!others.isEmpty()) {
        after.add(new Party(party.name(), others, party.authority()));
      }
    }
    if (after.stream().noneMatch(party -> party.name().equals(incoming.name()))) {
      after.add(new Party(incoming.name(), List.of(Role.BOARD), listed.getFirst().authority()));
    }
    return List.copyOf(after);
  }

  private static void put(List<Node> nodes, Node listed) {
    int place = nodes.stream().map(Node::name).toList().indexOf(listed.name());
    if (place < 0) {
      nodes.add(listed);
    } else {
      nodes.set(place, listed);
    }
  }
}
