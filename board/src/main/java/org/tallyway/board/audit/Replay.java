package org.tallyway.board.audit;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.block.Block;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.state.BoardStore;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.store.KeyValue;

/**
 * Checks a run of blocks against a certificate. It runs them through the rules in a store of its
 * own, which a later audit carries on from. If blocks that it never saw have been pruned, it can
 * still check the chain and the limits, but not the results.
 *
 * <p>Every method refuses with an {@link InvalidException} that says what is wrong.
 */
public final class Replay {
  /**
   * What an audit covered.
   *
   * @param replayed whether the certified status was recomputed, and not only the chain checked
   * @param passedOver items in blocks that were invalid or repeated, which no honest leader bundles
   * @param writes the blocks of each kind
   */
  public record Findings(
      long fromHeight,
      long height,
      boolean replayed,
      long passedOver,
      int largestBlockBytes,
      Map<String, Long> writes) {}

  private record Link(long height, Hash hash, long timeMs) {}

  private final Genesis genesis;
  private final BoardStore store;
  private final long fromHeight;
  private final boolean replaying;
  private final Map<String, Long> writes = new TreeMap<>();
  private @Nullable Link last;
  private long passedOver;
  private int largestBlockBytes;

  /** {@code firstKept} is the oldest block that can still be had. */
  public Replay(KeyValue own, long firstKept, Genesis genesis) {
    this.genesis = genesis;
    store = new BoardStore(own, genesis);
    Status reached = store.head().status();
    replaying = firstKept <= reached.height() + 1;
    fromHeight = replaying ? reached.height() + 1 : firstKept;
    last = replaying ? new Link(reached.height(), reached.blockHash(), reached.timeMs()) : null;
  }

  /** The height of the block that {@link #accept} needs. */
  public long nextHeight() {
    return last == null ? fromHeight : last.height() + 1;
  }

  /** The least gap between blocks is what holds them to 20 in any second of board time. */
  public void accept(byte[] raw) {
    Block block = Block.parse(raw);
    if (last != null) {
      block.checkFollows(last.height(), last.hash(), last.timeMs());
    }
    if (replaying) {
      passedOver += Execution.run(store, raw, block.height(), genesis);
    }
    last = new Link(block.height(), Block.hashOf(raw), block.timeMs());
    largestBlockBytes = Math.max(largestBlockBytes, raw.length);
    writes.merge(block.kind().code(), 1L, Long::sum);
  }

  /** Call once every block up to the certificate's height is accepted. */
  public Findings finish(Certificate certificate) {
    Status certified = certificate.verify(genesis);
    require(
        last != null && last.hash().equals(certified.blockHash()),
        "the blocks do not lead to the certified block");
    require(
        !replaying || store.head().status().equals(certified),
        "the certified status is not what the blocks give");
    return new Findings(
        fromHeight, certified.height(), replaying, passedOver, largestBlockBytes, writes);
  }
}
