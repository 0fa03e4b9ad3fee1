package org.tallyway.ceremony;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.KnownBank;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/** What a deployment must look like for its promises to mean anything. */
final class Rules {

  private static final int MIN_REPLICAS = 3;
  private static final String NEW_CARD =
      "Have that party run `tallyway init party` again, in a new directory.";

  private Rules() {}

  static void checkParty(Party party, List<String> nodeNames) {
    if (party.roles().contains(Role.LOG) && party.roles().size() > 1) {
      throw new ConfigException(
          party.name(),
          "the operator runs the log and nothing else, or it could audit, certify or spend for itself",
          "Leave the other roles to other parties.");
    }
    requireDistinct("node name", nodeNames.stream());
  }

  static void checkDeployment(List<Party> parties, List<Node> nodes, List<KnownBank> banks) {
    requireDistinct("party name", parties.stream().map(Party::name));
    requireDistinct("certificate authority", parties.stream().map(Party::authority));
    requireDistinct("bank", banks.stream().map(KnownBank::name));
    checkNodes(nodes);
    for (Party party : parties) {
      List<Node> own = nodes.stream().filter(node -> node.party().equals(party.name())).toList();
      checkParty(party, own.stream().map(Node::name).toList());
      Set<Role> roles = new HashSet<>(own.stream().map(Node::role).toList());
      require(
          roles.equals(new HashSet<>(party.roles())),
          party.name() + " claims roles other than those of its nodes",
          NEW_CARD);
    }
    long boardNodes = nodes.stream().filter(node -> node.role() == Role.BOARD).count();
    require(
        boardNodes == Genesis.PARTIES && runners(parties, Role.BOARD) == Genesis.PARTIES,
        "they give %d board nodes from %d parties"
            .formatted(boardNodes, runners(parties, Role.BOARD)),
        "Give the cards of " + Genesis.PARTIES + " parties that run one board node each.");
    for (Role role : List.of(Role.LOG, Role.LEDGER)) {
      require(
          runners(parties, role) == 1,
          runners(parties, role) + " parties run " + role.label() + " nodes",
          "Give the card of exactly one that does.");
      List<Integer> groups =
          nodes.stream()
              .filter(node -> node.role() == role)
              .map(Node::group)
              .distinct()
              .sorted()
              .toList();
      require(
          groups.getLast() == groups.size() - 1,
          "the " + role.label() + " groups are numbered " + groups,
          "Number them from 0, with no gap.");
    }
    require(
        runners(parties, Role.WATCH) > 0,
        "no party runs a watch",
        "Add the card of one that does.");
    require(!banks.isEmpty(), "they name no bank", "Add a card made with --bank.");
  }

  static void checkReplicas(Trust trust) {
    for (Node node : trust.nodes()) {
      if (node.role() == Role.LOG || node.role() == Role.LEDGER) {
        int replicas = trust.group(node.role(), node.group()).size();
        require(
            replicas >= MIN_REPLICAS,
            "%s group %d has only %d of the %d replicas that it needs to survive an old disk"
                .formatted(node.role().label(), node.group(), replicas, MIN_REPLICAS),
            NEW_CARD);
      }
    }
  }

  static void checkNodes(List<Node> nodes) {
    checkNodes(nodes, nodes.stream().flatMap(Rules::addresses));
  }

  /**
   * After one party's change. Two nodes that were there before may share an address, and so may a
   * new one and one that another party has listed there on its own word.
   */
  static void checkNodes(List<Node> nodes, Trust before) {
    List<Node> known = before.nodes().stream().map(Node::unnamed).toList();
    Map<Boolean, List<Node>> byAge =
        nodes.stream().map(Node::unnamed).collect(Collectors.partitioningBy(known::contains));
    List<Node> fresh = byAge.getOrDefault(false, List.of());
    Stream<Address> held =
        byAge.getOrDefault(true, List.of()).stream()
            .filter(
                old ->
                    !fresh.stream()
                        .allMatch(
                            node -> node.https() && before.isListedOnItsOwnWord(old, node.party())))
            .flatMap(Rules::addresses)
            .distinct();
    checkNodes(nodes, Stream.concat(held, fresh.stream().flatMap(Rules::addresses)));
  }

  private static void checkNodes(List<Node> nodes, Stream<Address> addresses) {
    requireDistinct("node name", nodes.stream().map(Node::name));
    requireDistinct(
        "key",
        nodes.stream()
            .filter(node -> !isPart(node, nodes))
            .flatMap(node -> Stream.ofNullable(node.key())));
    requireDistinct("address", addresses);
    for (Node node : nodes) {
      require(
          (node.key() != null) == (node.role() == Role.BOARD || node.role() == Role.WATCH),
          node.name() + " must have a key if it is a board node or a watch, and only then",
          NEW_CARD);
    }
  }

  /** Before any key is made, so that a refusal leaves nothing behind. */
  static void checkParts(List<Seat> seats) {
    Set<String> earlier = new HashSet<>();
    for (Seat seat : seats) {
      if (seat.sharesWith().filter(watch -> !earlier.contains(watch)).isPresent()) {
        throw new ConfigException(
            seat.name(),
            "it is a part of a watch that is not named before it",
            "Name " + seat.sharesWith().orElseThrow() + " first.");
      }
      earlier.add(seat.name());
    }
  }

  /** Whether it is a further process of a watch of the same party. */
  private static boolean isPart(Node node, List<Node> nodes) {
    return node.role() == Role.WATCH
        && nodes.stream()
            .anyMatch(
                first ->
                    first.role() == Role.WATCH
                        && first.group() < node.group()
                        && first.party().equals(node.party())
                        && Objects.equals(first.key(), node.key()));
  }

  static void require(boolean holds, String problem, String fix) {
    if (!holds) {
      throw new ConfigException("the cards", problem, fix);
    }
  }

  private static long runners(List<Party> parties, Role role) {
    return parties.stream().filter(party -> party.roles().contains(role)).count();
  }

  private static Stream<Address> addresses(Node node) {
    return Stream.concat(Stream.of(node.httpAddress()), Stream.ofNullable(node.peer()));
  }

  private static void requireDistinct(String what, Stream<?> values) {
    Set<Object> seen = new HashSet<>();
    values.forEach(
        value -> {
          if (!seen.add(value)) {
            throw new ConfigException(
                what + " " + value, "it is given twice", "Give each one once.");
          }
        });
  }
}
