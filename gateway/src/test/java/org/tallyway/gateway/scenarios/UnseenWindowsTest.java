package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.spend.SlotState;

/** A reader whose status is old cannot know which shard has a later window. */
class UnseenWindowsTest {
  private static final SlotId SEEN = new SlotId(0, 5);
  private static final SlotId UNSEEN = new SlotId(0, Windows.firstSlot(100));

  private final PaymentSide side = new PaymentSide(1);
  private final LedgerApi ledger = connect();

  @Test
  void noShardsLackOfAClaimIsTakenForUnclaimed() {
    assertThat(look(SEEN)).contains(new SlotState.Open());
    assertThat(look(UNSEEN)).isEmpty();

    var outcomes = new CompletableFuture<List<PaymentReport>>();
    LedgerOutcomes.read(ledger, List.of(SEEN, UNSEEN), outcomes::complete);
    assertThat(side.clock.await(outcomes))
        .map(PaymentReport::outcome)
        .containsExactly(PaymentOutcome.NOT_SENT, PaymentOutcome.UNKNOWN);
  }

  @Test
  void aReceiptOfAnUnseenLaneWaitsUnlessAStrangerSignedIt() {
    assertThat(side.pay(0, side.stage.inSecondLane(side.stage.operator))).startsWith("retry");
    assertThat(side.pay(0, side.stage.inSecondLane(side.stage.watch)))
        .startsWith("refused invalid_receipt");
    assertThat(side.stage.reported).isEmpty();
  }

  private Optional<SlotState> look(SlotId slot) {
    var state = new CompletableFuture<Optional<SlotState>>();
    ledger.look(slot, state::complete);
    return side.clock.await(state);
  }

  private LedgerApi connect() {
    Genesis genesis = side.stage.genesis;
    List<Node> nodes = new ArrayList<>();
    genesis
        .parties()
        .forEach(
            party -> nodes.add(node("board-" + party.name(), Role.BOARD, 0, party.key().base64())));
    for (int i = 0; i < PaymentSide.SHARDS * PaymentSide.REPLICAS; i++) {
      int shard = i / PaymentSide.REPLICAS;
      nodes.add(
          node(PaymentSide.replica(shard, i % PaymentSide.REPLICAS), Role.LEDGER, shard, null));
    }
    var trust =
        new Trust(1, genesis.fingerprint().hex(), genesis, List.of(), nodes, List.of(), null);
    Optional<Status> status = side.gateway(0).world().outlook().status();
    return LedgerClient.connect(
        side.network.attach("reader", Role.GATEWAY), side.outside, () -> trust, () -> status);
  }

  private static Node node(String name, Role role, int group, @Nullable String key) {
    var address = new Address(name, 1);
    return new Node(name, role, group, role.label(), address.url(), address, key);
  }
}
