package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.StoredReservations;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.RefCipher;
import org.tallyway.log.ref.ReservationOrder;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Draft;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.Settings;

/** Nothing that a lane is asked to log stops its replicas. */
class LargeCommandsTest {
  private final Rig rig = new Rig(1, 1);

  @Test
  void aLaneWhoseLogHasAnOverlongDecisionGivesSlotsToTheOthersInItsCommand() {
    rig.node(0)
        .group
        .append(
            new Command.Issue(
                    0, 0, List.of(draft(100), draft(Body.MAX_CIPHERTEXT_BYTES + 1), draft(100)))
                .toBytes());
    rig.run(0.1);

    assertThat(Windows.indexOf(((DecisionResult.Issued) rig.decide(Rig.decision("next"))).slot()))
        .isEqualTo(2);
  }

  @Test
  void aCommandThatNoReplicaCouldReadIsNeverLogged() {
    rig.node(0).group.allowRefusals();
    var act = new Act(1, "a name that is too long ".repeat(9), "pause", Bytes.wrap(new byte[0]));

    assertThat(
            rig.clock.await(
                rig.node(0).core.lane().replica().submit(new Command.RecordAct(act).toBytes())))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(rig.decide(Rig.decision("next"))).isInstanceOf(DecisionResult.Issued.class);
  }

  @Test
  void oneListMayAddToMoreReservationsThanOneCommandHolds() {
    List<Decision> last = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      var hold =
          (PayoutResult.Logged)
              new Caller(rig).payOut(rig.node(0), decision("hold-" + i, Kind.HOLD, 5000, null));
      reserveAllPlacesButOne(Receipt.parse(hold.issued().receipt()), hold.issued().slot());
      last.add(decision("last-" + i, Kind.RELEASE, 1, "hold-" + i));
    }
    rig.run(1);

    assertThat(new Caller(rig).decide(rig.node(0), last))
        .hasSize(40)
        .hasOnlyElementsOfType(DecisionResult.Issued.class);
  }

  @Test
  void aLaneTakesMoreSettingsThanOneCommandHoldsAndCountsAsReachedOnlyWithTheLast() {
    Terms inherited =
        Terms.NONE.with(
            IntStream.range(0, 60)
                .mapToObj(i -> Settings.of("key-" + i, 1, Bytes.wrap(new byte[100_000])))
                .reduce(Settings.NONE, Settings::with)
                .withGroups(2));
    var lane = rig.node(0).core.lane();
    List<byte[]> commands = inherited.commandsFrom(Terms.NONE);

    assertThat(
            rig.clock.await(lane.replica().submitInOrder(commands.subList(0, commands.size() - 1))))
        .isTrue();
    assertThat(lane.newestTerms().orElseThrow().settings().groups()).isZero();
    assertThat(rig.clock.await(lane.replica().submitInOrder(List.of(commands.getLast())))).isTrue();
    assertThat(lane.newestTerms().orElseThrow().covers(inherited)).isTrue();
  }

  private void reserveAllPlacesButOne(Receipt hold, long slot) {
    List<ReservedPart> parts =
        IntStream.range(1, ReservationOrder.MAX_RESERVATIONS)
            .mapToObj(i -> new ReservedPart("%0128d".formatted(i), 1))
            .toList();
    // As release 0.4.0 stored them.
    Bytes content =
        new RefCipher(hold.body().key())
            .encrypt(
                out ->
                    out.list(parts, (to, part) -> to.text(part.id()).number(part.minor()).number(0))
                        .bool(true));
    rig.node(0)
        .group
        .append(
            new Command.Reserve(
                    List.of(
                        new StoredReservations(
                            StoredReservations.keyOf(slot, Link.REF.ordinal()), 1, content)))
                .toBytes());
  }

  private Draft draft(int bytes) {
    var body =
        new Body(
            Hash.random(rig.random),
            Bytes.wrap(new byte[Body.SALT_BYTES]),
            Bytes.wrap(new byte[bytes]));
    return new Draft(
        IdKey.of(Hash.random(rig.random)), Hash.random(rig.random), body.commitment(), body);
  }

  private static Decision decision(String id, Kind kind, long minor, @Nullable String ref) {
    return new Decision(id, "w", kind, minor, "EUR", Rig.BANK, "A1", null, null, ref);
  }
}
