package org.tallyway.runtime.config;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.protocol.amendment.Amendment;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.wire.InvalidException;

/**
 * What a signer, and each board node that endorses, checks of an amendment against its own trust
 * file. The board's rules cannot, since the genesis names no bank, address or payment side. Each
 * method refuses with an {@link InvalidException}.
 */
public final class Vetting {
  /** Every node keeps every list for ever, and a party signs its own alone. */
  private static final int MAX_LISTINGS_BY_A_PARTY = 500;

  private static final int MAX_LISTED_BYTES_BY_A_PARTY = 1 << 20;

  private Vetting() {}

  /** The parties that must sign. For a seat there are none: five board keys do. */
  public static List<String> partiesConcerned(Trust trust, Amendment amendment) {
    Stream<String> principals =
        Stream.of(trust.genesis().operator().account(), trust.paymentSide());
    return switch (amendment.change()) {
      case Change.ReplaceParty _ -> List.of();
      // Their nodes must be upgraded before the first amendment, whatever it is.
      case Change.ListNodes(String party) ->
          amendment.number() == 0
              ? Stream.concat(Stream.of(party), principals).distinct().toList()
              : List.of(party);
      default -> principals.toList();
    };
  }

  /** Refuses unless every party concerned has signed. */
  public static void checkApprovals(Trust trust, Countersigned amendment) {
    for (String party : partiesConcerned(trust, amendment.signed().amendment())) {
      require(
          amendment.isApprovedBy(party, trust),
          amendment.signed().isApprovedBy(party) && amendment.lacksCountersignatureOf(party, trust)
              ? party
                  + " has not signed it with its offline authority, as `tallyway amend sign` of this release does"
              : party + " has not signed it");
    }
  }

  /** Refuses an amendment that cannot come next, or whose nodes are not just those it needs. */
  public static void checkContent(Trust trust, SignedAmendment signed) {
    trust.charter().checkNext(signed.amendment());
    try {
      check(trust, signed.change(), Listing.in(signed));
    } catch (ConfigException | IllegalArgumentException malformed) {
      throw new InvalidException(String.valueOf(malformed.getMessage()));
    }
  }

  private static void check(Trust trust, Change change, Listing listing) {
    switch (change) {
      case Change.AddLanes(int lanes) ->
          checkGroups(
              listing, Role.LOG, trust.genesis().operator().account(), trust.lanes(), lanes);
      case Change.AddShards(int shards) ->
          checkGroups(listing, Role.LEDGER, trust.paymentSide(), trust.shards(), shards);
      case Change.ReplaceParty replacement -> checkNewcomer(trust, replacement, listing);
      case Change.ListNodes(String party) -> checkOwnNodes(trust, party, listing);
      default -> require(listing.equals(Listing.EMPTY), "such an amendment lists no nodes");
    }
    if (change instanceof Change.AddBank(String name, String keyCheck)) {
      checkNewBank(trust, new KnownBank(name, keyCheck));
    } else if (change instanceof Change.RetireBank(String name)) {
      require(trust.openBankNames().contains(name), "the deployment has no open bank " + name);
    }
    checkNoClash(trust, change, listing);
  }

  /** A retired bank may open again, but with its old key, from which its passbooks come. */
  private static void checkNewBank(Trust trust, KnownBank bank) {
    require(
        !bank.isMirror() || KnownBank.hasMirrorsName(bank.name()),
        "a mirror bank's name must begin with mirror-");
    require(!trust.openBankNames().contains(bank.name()), bank.name() + " is a bank already");
    require(
        trust.bank(bank.name()).orElse(bank).equals(bank),
        bank.name() + " was retired, and can come back only with the key that it had");
  }

  private static void checkGroups(Listing listing, Role role, String party, int from, int to) {
    require(
        listing.equals(Listing.of(listing.nodes()))
            && listing.nodes().stream()
                .allMatch(node -> node.role() == role && node.party().equals(party)),
        "it may list only " + role.label() + " nodes of " + party);
    require(
        listing.nodes().stream()
            .map(Node::group)
            .distinct()
            .sorted()
            .toList()
            .equals(IntStream.range(from, to).boxed().toList()),
        "it must list the nodes of each new group, numbered from " + from + " with no gap");
  }

  private static void checkNewcomer(Trust trust, Change.ReplaceParty change, Listing listing) {
    String name = change.party().name();
    require(
        listing.nodes().size() == 1 && listing.removed().isEmpty(),
        "it must list the new board node, and no other");
    Node node = listing.nodes().getFirst();
    require(
        node.role() == Role.BOARD
            && node.group() == 0
            && node.party().equals(name)
            && node.publicKey().equals(change.party().key()),
        "the node listed is not a board node of " + name + " with the new key");
    require(trust.node(node.name()).isEmpty(), "the new board node needs a name of its own");
    for (Party party : listing.parties()) {
      require(
          listing.parties().size() == 1
              && party.name().equals(name)
              && party.roles().equals(List.of(Role.BOARD)),
          "it may bring in only " + name + ", and only for the board");
      var _ = party.authorityCertificate();
    }
    Optional<Party> known = trust.party(name);
    require(known.isPresent() || !listing.parties().isEmpty(), "it lacks the authority of " + name);
    require(
        listing.parties().isEmpty()
            || known.filter(party -> !party.roles().equals(List.of(Role.BOARD))).isEmpty(),
        name + " runs other nodes, and so keeps the authority that it has");
  }

  /** Others pin a watch by its key, and a seat changes hands only on five signatures. */
  private static void checkOwnNodes(Trust trust, String name, Listing listing) {
    Party party =
        trust.party(name).orElseThrow(() -> new InvalidException("there is no party " + name));
    require(listing.parties().isEmpty(), "it may list no authority");
    IntSummaryStatistics earlier =
        trust.charter().amendments().stream()
            .filter(each -> each.change().equals(new Change.ListNodes(name)))
            .mapToInt(each -> each.signed().listing().length())
            .summaryStatistics();
    require(
        earlier.getCount() < MAX_LISTINGS_BY_A_PARTY
            && earlier.getSum() < MAX_LISTED_BYTES_BY_A_PARTY,
        name + " has used its 500 lists or 1 MiB, and must hand out trust files instead");
    for (Node node : listing.nodes()) {
      require(
          node.party().equals(name) && party.roles().contains(node.role()),
          node.name() + " is not for " + name + " to run");
      require(
          node.role() != Role.BOARD || trust.node(node.name()).isPresent(),
          "only five parties can add a board node");
      require(
          node.key() == null
              || trust.nodes().stream()
                  .noneMatch(
                      other -> node.key().equals(other.key()) && !other.party().equals(name)),
          node.name() + " has the key of another party's node");
      require(!trust.awaitsAmendment(node), node.name() + " is of a group that has not been added");
    }
    for (String gone : listing.removed()) {
      require(
          Stream.of(Role.LOG, Role.LEDGER, Role.GATEWAY)
              .anyMatch(role -> party.roles().contains(role) && isNamedFor(role, gone)),
          "it may remove only gateways and replicas of " + name);
      require(
          trust.node(gone).filter(node -> !node.party().equals(name)).isEmpty(),
          gone + " is another party's node");
    }
  }

  private static void checkNoClash(Trust trust, Change change, Listing listing) {
    List<Node> staying = new ArrayList<>(trust.nodes());
    if (change instanceof Change.ReplaceParty replacement) {
      staying.remove(trust.nodes(Role.BOARD).get(replacement.seat()));
    }
    staying.removeIf(node -> listing.removed().contains(node.name()));
    for (Node node : listing.nodes()) {
      require(isNamedFor(node.role(), node.name()), node.name() + " must begin with its role");
      boolean signs = node.role() == Role.BOARD || node.role() == Role.WATCH;
      require(
          signs ? node.publicKey().isSound() : node.key() == null,
          node.name() + " must have a sound key if it is a board node or a watch, and only then");
      require(
          trust.node(node.name()).filter(old -> !isSameButForAddress(old, node)).isEmpty(),
          node.name() + " is listed already, and may change only its address");
      staying.removeIf(old -> old.name().equals(node.name()));
    }
    Set<String> names = new HashSet<>();
    Set<Address> taken = new HashSet<>();
    for (Node node : listing.nodes()) {
      require(names.add(node.name()), node.name() + " is listed twice");
      // Plain HTTP cannot show which node answers. A seat must change hands even so.
      boolean mayShare = node.https() || change instanceof Change.ReplaceParty;
      require(
          addresses(node).allMatch(taken::add)
              && staying.stream()
                  .filter(other -> addresses(other).anyMatch(addresses(node).toList()::contains))
                  .allMatch(other -> mayShare && trust.isListedOnItsOwnWord(other, node.party())),
          node.name() + " has another node's address, and needs another port or host name");
    }
  }

  private static boolean isNamedFor(Role role, String node) {
    return node.equals(role.label()) || node.startsWith(role.label() + "-");
  }

  private static boolean isSameButForAddress(Node old, Node listed) {
    return old.role() == listed.role()
        && old.group() == listed.group()
        && old.party().equals(listed.party())
        && Objects.equals(old.key(), listed.key());
  }

  private static Stream<Address> addresses(Node node) {
    return Stream.concat(Stream.of(node.httpAddress()), Stream.ofNullable(node.peer()));
  }
}
