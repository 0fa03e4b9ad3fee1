package org.tallyway.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Pin;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/** Sets up a board node that is to take over a seat. It starts empty, and never as a founder. */
public final class Newcomer {
  private Newcomer() {}

  /**
   * For a party that is new to the deployment, or has a new authority, and has made its card.
   *
   * @param secondCopy another party's trust file. The fingerprint vouches for the parties'
   *     authorities only while no node has changed, so later two parties must.
   */
  public static Node join(
      PartyDirectory files, Trust trust, String fingerprint, Optional<Trust> secondCopy) {
    Card card = Card.read(files.card());
    if (card.nodes().size() != 1 || card.nodes().getFirst().role() != Role.BOARD) {
      throw new ConfigException(
          files.card(),
          "it must list one board node, and nothing else",
          "Run `tallyway init party` again, in a new directory.");
    }
    Node node = card.nodes().getFirst();
    Founding.checkFingerprint(trust, fingerprint);
    if (!Founding.isAsDerived(trust) && secondCopy.filter(other -> agree(trust, other)).isEmpty()) {
      throw new ConfigException(
          "the trust file",
          secondCopy.isEmpty()
              ? "it has changed since the founding, so the fingerprint cannot vouch for all of it"
              : "the two copies differ in their parties or board nodes",
          "Have two board parties each run `tallyway amend fetch` and send you theirs. Give the second with --same-as.");
    }
    Trust vouched = secondCopy.map(trust::retiringOnlyWith).orElse(trust);
    PrivateFiles.publish(files.trust(), JsonFiles.text(vouched));
    Joining.installBoardNode(files, vouched, node);
    return node;
  }

  /**
   * For a party of the deployment, which keeps its authority: makes a node with a new key.
   *
   * @return the file of the card that proposes it
   */
  public static Path addSeat(PartyDirectory files, Seat seat) {
    Card own = Card.read(files.card());
    Trust trust = Joining.pinnedTrust(files);
    if (seat.role() != Role.BOARD
        || trust.node(seat.name()).isPresent()
        || Files.exists(files.node(seat.name()))) {
      throw new ConfigException(
          seat.name(),
          "it is not a new name for a board node",
          "Choose one such as board-guild-2.");
    }
    if (own.party().roles().contains(Role.LOG)) {
      throw new ConfigException(
          own.party().name(), "the operator may not hold a seat", "Check --dir.");
    }
    Node node = NewParty.createNode(files, own.party().name(), seat);
    Joining.installBoardNode(files, trust, node);
    var party = new Party(own.party().name(), List.of(Role.BOARD), own.party().authority());
    Path card = files.node(seat.name()).resolve("card.json");
    // Whatever lies in a node's folder is packed as a secret.
    PrivateFiles.write(
        card,
        JsonFiles.text(
            new Card(JsonFiles.VERSION, party, own.accountKey(), null, List.of(node), List.of())));
    return card;
  }

  private static boolean agree(Trust one, Trust other) {
    return Pin.of(one).equals(Pin.of(other))
        && one.nodes(Role.BOARD).equals(other.nodes(Role.BOARD));
  }
}
