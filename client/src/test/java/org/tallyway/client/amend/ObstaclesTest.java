package org.tallyway.client.amend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

class ObstaclesTest {
  private static final NodeReadiness SILENT = new NodeReadiness.Silent();
  private static final Change RETIRE = new Change.RetireBank("bank-0");

  private final Random random = new Random(1);
  private final List<Node> nodes =
      List.of(
          node("log-0-a", Role.LOG, "operator"),
          node("log-0-b", Role.LOG, "operator"),
          node("log-0-c", Role.LOG, "operator"),
          node("gateway-0", Role.GATEWAY, "payments"),
          node("watch-0", Role.WATCH, "payments"),
          node("watch-1", Role.WATCH, "union"));
  private long number;

  @Test
  void aMinorityThatIsDownDelaysNothing() {
    assertThat(obstacles(RETIRE, Map.of("log-0-a", SILENT, "gateway-0", SILENT))).isEmpty();
  }

  @Test
  void shardsAreUsedOnlyOnceTheGatewaysReachThem() {
    Map<String, NodeReadiness> said = Map.of("gateway-0", serving(2));

    assertThat(obstacles(new Change.UseShards(2), said)).isEmpty();
    assertThat(obstacles(new Change.UseShards(3), said)).contains("gateway-0");
  }

  @Test
  void aGatewayThatHasNotHeardOfTheShardsDelaysNothing() {
    number = 1;

    assertThat(obstacles(new Change.UseShards(3), Map.of("gateway-0", serving(2)))).isEmpty();
  }

  @Test
  void lanesAreAddedOnlyIfThePaymentSidesWatchesHaveRoom() {
    Map<String, NodeReadiness> said = Map.of("watch-0", serving(2), "watch-1", serving(0));

    assertThat(obstacles(new Change.AddLanes(2), said)).isEmpty();
    assertThat(obstacles(new Change.AddLanes(3), said)).contains("watch-0");
  }

  private String obstacles(Change change, Map<String, NodeReadiness> unusual) {
    Map<Node, NodeReadiness> said = new LinkedHashMap<>();
    nodes.forEach(node -> said.put(node, unusual.getOrDefault(node.name(), serving(32))));
    var amendment = SignedAmendment.propose(number, 0, change, Listing.EMPTY.toBytes());
    return String.join(" ", Obstacles.to(amendment, trust(), said));
  }

  private static NodeReadiness serving(int count) {
    return new NodeReadiness.Following(0, List.of(), count);
  }

  private Trust trust() {
    var genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("party-" + i, newKey()))
                .toList(),
            List.of(new Genesis.Account("operator", newKey(), 1)),
            new Genesis.Operator("operator", newKey(), 1),
            1,
            1,
            Timing.DEFAULT,
            Hash.ZERO);
    var payments = new Party("payments", List.of(Role.LEDGER), "");
    Stream<Node> board =
        genesis.parties().stream()
            .map(
                party ->
                    node("board-" + party.name(), Role.BOARD, party.name(), party.key().base64()));
    List<Node> all = Stream.concat(board, nodes.stream()).toList();
    return new Trust(
        1, genesis.fingerprint().hex(), genesis, List.of(payments), all, List.of(), null);
  }

  private PublicKey newKey() {
    return SigningKey.generate(random).publicKey();
  }

  private static Node node(String name, Role role, String party) {
    return node(name, role, party, null);
  }

  private static Node node(String name, Role role, String party, @Nullable String key) {
    var address = new Address(name, 1);
    return new Node(name, role, 0, party, address.url(), role.replicated() ? address : null, key);
  }
}
