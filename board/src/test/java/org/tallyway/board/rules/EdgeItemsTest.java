package org.tallyway.board.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.AtEachLevel;
import org.tallyway.board.Cast;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowItem;
import org.tallyway.ledgerapi.ShardFounding;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.testkit.EdgeValues;

/** Items that are well signed, and have a field at the edge of its range. */
@AtEachLevel
class EdgeItemsTest {
  private static final int SEEDS = Integer.getInteger("tallyway.edge.seeds", 6);
  private static final int BLOCKS = 300;

  private final int level;

  EdgeItemsTest(int level) {
    this.level = level;
  }

  @Test
  void noneHaltsANodeOrItsLeader() {
    Map<String, String> halts = new TreeMap<>();
    int taken = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Chain chain = new Chain(seed, Timing.DEFAULT).at(level);
      EdgeValues edges = signedBy(chain.cast, seed);
      Cast.Filled window = chain.sealedWindow(8);
      try {
        for (int block = 0; block < BLOCKS; block++) {
          taken += tryOne(chain, edges, edges.oneOf(soundItems(chain, window))) ? 1 : 0;
        }
        // Deadlines pass.
        chain.idle(100, 500);
      } catch (RuntimeException halt) {
        halts.putIfAbsent(
            halt + " " + Stream.of(halt.getStackTrace()).limit(8).toList(), "seed " + seed);
      }
    }

    assertThat(halts).isEmpty();
    assertThat(taken).isGreaterThan(SEEDS * 10);
  }

  /** Half go through the leader's intake, and half come unchecked, as from a lying leader. */
  private static boolean tryOne(Chain chain, EdgeValues edges, Map.Entry<WriteKind, Wire> sound) {
    Wire item;
    byte[] bytes;
    try {
      item = (Wire) edges.varied(sound.getValue());
      bytes = item.toBytes();
    } catch (InvalidException | IllegalArgumentException | ArithmeticException unwritable) {
      return false;
    }
    return chain.cast.random.nextBoolean()
        ? chain.send(sound.getKey(), item).isEmpty()
        : chain.run(chain.forge(50, sound.getKey(), List.of(bytes)).toBytes()) == 0;
  }

  private static EdgeValues signedBy(Cast cast, int seed) {
    var edges = new EdgeValues(new SplittableRandom(seed));
    edges.making(PublicKey.class, () -> edges.oneOf(List.of(cast.signing, cast.union)).publicKey());
    edges.mending(
        Signed.class,
        stale ->
            Signed.sign(
                (Signable) stale.message(),
                cast.genesis,
                switch (stale.message()) {
                  case AccountOrder _ -> cast.account;
                  case ComplaintItem.Lack _ -> cast.union;
                  default -> cast.signing;
                }));
    return edges;
  }

  private static List<Map.Entry<WriteKind, Wire>> soundItems(Chain chain, Cast.Filled window) {
    Cast cast = chain.cast;
    long next = chain.status().lane(0).reservedWindows();
    long oldest = next - chain.status().lane(0).open().size();
    var leaves = (Answer.Leaves) window.answer(window.demand(1).demand()).answer();
    var sealed = new Witness.SealedLeaf(0, 0, leaves.proof());
    var edges = new EdgeValues(cast.random);
    edges.making(PublicKey.class, cast.union::publicKey);
    var items = new ArrayList<Map.Entry<WriteKind, Wire>>();
    BiConsumer<WriteKind, Supplier<Wire>> add =
        (kind, item) -> {
          try {
            items.add(Map.entry(kind, item.get()));
          } catch (InvalidException unwritable) {
            // No caller could send it.
          }
        };
    add.accept(WriteKind.WINDOWS, () -> new WindowItem.Reserve(cast.reservation(0, next)));
    add.accept(WriteKind.WINDOWS, () -> new WindowItem.Close(cast.emptySeal(0, oldest)));
    add.accept(
        WriteKind.WINDOWS,
        () -> new WindowItem.Pledge(Signed.sign(new CountsPledge(1), cast.genesis, cast.signing)));
    add.accept(
        WriteKind.ORDERS,
        () -> cast.order(chain.funds().orders(), edges.of(AccountOrder.Action.class)));
    add.accept(WriteKind.DEMANDS, () -> window.demand(1));
    add.accept(WriteKind.DEMANDS, () -> cast.byUnion(edges.of(Demand.class)));
    add.accept(
        WriteKind.DEMANDS,
        () ->
            new Filing(
                new Demand.NthEntry(0, window.receipt(3).leaf().tag(), 1, 1),
                new Filing.TagHolder(window.receipt(3))));
    add.accept(WriteKind.ANSWERS, () -> window.answer(window.demand(1).demand()));
    add.accept(WriteKind.COMPLAINTS, () -> cast.complaint("union", edges.number()));
    add.accept(WriteKind.FOUNDINGS, () -> edges.of(ShardFounding.class));
    add.accept(WriteKind.EVIDENCE, () -> new Report(edges.of(Evidence.class), "union"));
    for (Evidence evidence :
        List.of(
            new Evidence.DoubleReceipt(window.receipt(1), window.receipt(1)),
            new Evidence.ReceiptContradictsSeal(window.receipt(1), Optional.of(sealed.proof())),
            new Evidence.OrdinalMisuse(sealed, new Witness.SignedLeaf(window.receipt(2))))) {
      add.accept(WriteKind.EVIDENCE, () -> new Report(evidence, "union"));
    }
    return items;
  }
}
