package org.tallyway.ceremony;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.KnownBank;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/** The middle step: the same cards and terms, in any order, give everybody the same trust file. */
public final class Founding {
  private static final String DERIVE_AGAIN =
      "Derive it yourself with `tallyway init genesis`, and compare.";

  private Founding() {}

  public static Trust derive(List<Card> given, Terms terms) {
    List<Card> cards =
        given.stream().sorted(Comparator.comparing(card -> card.party().name())).toList();
    for (Card card : cards) {
      Rules.require(
          card.nodes().stream().allMatch(node -> node.party().equals(card.party().name()))
              && (card.signingKey() != null) == card.party().roles().contains(Role.LOG),
          "the card of " + card.party().name() + " is not as `init party` wrote it",
          "Get it again from that party.");
    }
    List<Party> parties = cards.stream().map(Card::party).toList();
    List<Node> nodes = cards.stream().flatMap(card -> card.nodes().stream()).toList();
    List<KnownBank> banks = cards.stream().flatMap(card -> card.banks().stream()).toList();
    Rules.checkDeployment(parties, nodes, banks);
    try {
      parties.forEach(Party::authorityCertificate);
      Genesis genesis = genesis(cards, nodes, terms, hash(parties, nodes, banks));
      genesis.checkKeys();
      return new Trust(
          JsonFiles.VERSION, genesis.fingerprint().hex(), genesis, parties, nodes, banks, null);
    } catch (InvalidException | IllegalArgumentException e) {
      throw new ConfigException(
          "the cards and terms", String.valueOf(e.getMessage()), "Correct that, and try again.");
    }
  }

  /** Refuses a lane or shard too small for real use. Only a {@link Rehearsal} may found one. */
  public static void requireEnoughReplicas(Trust trust) {
    Rules.checkReplicas(trust);
  }

  static void checkFingerprint(Trust trust, String fingerprint) {
    if (!trust.fingerprint().equalsIgnoreCase(fingerprint.strip())) {
      throw new ConfigException(
          "--fingerprint", "the trust file's is " + trust.fingerprint(), DERIVE_AGAIN);
    }
  }

  /** Whether the fingerprint covers the whole file. */
  static boolean isAsDerived(Trust trust) {
    return trust.certificatesFrom().isEmpty()
        && hash(trust.parties(), trust.nodes(), trust.banks()).equals(trust.genesis().cardsHash());
  }

  /** Refuses a trust file that has another fingerprint, was edited, or misstates this card. */
  static void check(Trust trust, String fingerprint, Card card) {
    Genesis genesis = trust.genesis();
    checkFingerprint(trust, fingerprint);
    if (!isAsDerived(trust)) {
      throw new ConfigException(
          "the trust file", "it was changed after it was derived", DERIVE_AGAIN);
    }
    Rules.checkDeployment(trust.parties(), trust.nodes(), trust.banks());
    String name = card.party().name();
    boolean operator = genesis.operator().account().equals(name);
    boolean included =
        trust.parties().contains(card.party())
            && trust.nodes().stream()
                .filter(node -> node.party().equals(name))
                .toList()
                .equals(card.nodes())
            && trust.banks().containsAll(card.banks())
            && genesis
                .account(name)
                .filter(own -> own.key().base64().equals(card.accountKey()))
                .isPresent()
            && Objects.equals(
                card.signingKey(), operator ? genesis.operator().signingKey().base64() : null);
    if (!included) {
      throw new ConfigException(
          "the trust file", "it was not made from this party's card", DERIVE_AGAIN);
    }
  }

  private static Genesis genesis(List<Card> cards, List<Node> nodes, Terms terms, Hash cardsHash) {
    Card operator =
        cards.stream().filter(card -> card.signingKey() != null).findFirst().orElseThrow();
    for (Node node : nodes) {
      InvalidException.require(
          node.key() == null || node.publicKey().isSound(), node.name() + " has an unsound key");
    }
    return new Genesis(
        nodes.stream()
            .filter(node -> node.role() == Role.BOARD)
            .map(node -> new Genesis.Party(node.party(), node.publicKey()))
            .toList(),
        cards.stream()
            .map(
                card ->
                    new Genesis.Account(
                        card.party().name(),
                        PublicKey.fromBase64(card.accountKey()),
                        card.equals(operator) ? terms.operatorBalance() : 0))
            .toList(),
        new Genesis.Operator(
            operator.party().name(),
            PublicKey.fromBase64(Objects.requireNonNull(operator.signingKey())),
            terms.minimumBond()),
        groups(nodes, Role.LOG),
        groups(nodes, Role.LEDGER),
        terms.timing(),
        cardsHash);
  }

  private static int groups(List<Node> nodes, Role role) {
    return (int)
        nodes.stream().filter(node -> node.role() == role).map(Node::group).distinct().count();
  }

  private static Hash hash(List<Party> parties, List<Node> nodes, List<KnownBank> banks) {
    Encoder all = new Encoder();
    all.list(
        parties,
        (out, party) ->
            out.text(party.name()).list(party.roles(), Encoder::choice).text(party.authority()));
    all.list(
        nodes,
        (out, node) ->
            out.text(node.name())
                .choice(node.role())
                .i32(node.group())
                .text(node.party())
                .text(node.url().toString())
                .text(Objects.toString(node.peer(), ""))
                .optionalText(node.key()));
    all.list(banks, (out, bank) -> out.text(bank.name()).text(bank.keyCheck()));
    return Sha256.of(all.toArray());
  }
}
