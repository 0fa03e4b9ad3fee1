package org.tallyway.sandbox.scale.preload;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.archive.OfflineArchive;
import org.tallyway.archive.counts.Latest;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.archive.window.OrdinalIndex;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;

/** A preloaded lane's counts after any window, which follow from its history with no entry made. */
final class SeededCounts {
  /** The counts take so many neighbouring buckets at once: 200,000 accounts of 200 million. */
  private static final int BUCKETS_AT_ONCE = 1024;

  private final History history;
  private final Tags tags;
  private final int[] bucketStarts;
  private final Hash longServing;

  SeededCounts(History history, Tags tags, Hash longServing) {
    this.history = history;
    this.tags = tags;
    this.longServing = longServing;
    bucketStarts = tags.bucketStarts();
  }

  /** The counts roots of a run of windows. Any thread; each call takes 64 MB. */
  List<Hash> roots(long firstWindow, long endWindow) {
    var tree = new Tree();
    long decisions = firstWindow * History.PER_WINDOW;
    tree.change(
        IntStream.range(0, CountsTree.BUCKETS).filter(b -> bucketStarts[b] < bucketStarts[b + 1]),
        decisions);
    List<Hash> roots = new ArrayList<>();
    for (long window = firstWindow; window < endWindow; window++) {
      long before = history.turnsAmong(decisions);
      decisions += History.PER_WINDOW;
      tree.change(
          LongStream.range(before, history.turnsAmong(decisions))
              .mapToInt(turn -> CountsTree.bucketOf(tags.get((int) (turn % tags.size())))),
          decisions);
      roots.add(tree.node(1));
    }
    return roots;
  }

  /** Gives an archive every account as it stands after so many decisions. */
  void fill(OfflineArchive archive, long decisions, Positions positions) {
    for (int first = 0; first < CountsTree.BUCKETS; first += BUCKETS_AT_ONCE) {
      Map<Hash, Latest> accounts = new LinkedHashMap<>();
      var anchors = new Batch();
      for (int bucket = first; bucket < first + BUCKETS_AT_ONCE; bucket++) {
        visit(
            bucket,
            decisions,
            (tag, turn, count) -> {
              LongUnaryOperator link =
                  ordinal -> StoredEntry.linkTo(positions.of(history.decisionOf(turn, ordinal)));
              accounts.put(tag, new Latest(count, link.applyAsLong(count)));
              for (long at = OrdinalIndex.ANCHOR_EVERY;
                  at <= count;
                  at += OrdinalIndex.ANCHOR_EVERY) {
                OrdinalIndex.anchor(anchors, tag, at, link.applyAsLong(at));
              }
            });
      }
      if (!accounts.isEmpty()) {
        archive.addAccounts(accounts, anchors);
      }
    }
  }

  private interface Visitor {
    void account(Hash tag, int turn, long count);
  }

  /** Goes through those of a bucket's accounts that have an entry, in the order of their tags. */
  private void visit(int bucket, long decisions, Visitor visitor) {
    boolean pending = decisions > 0 && CountsTree.bucketOf(longServing) == bucket;
    long turns = history.turnsAmong(decisions);
    long rounds = turns / tags.size();
    long ahead = turns % tags.size();
    for (int turn = bucketStarts[bucket]; turn < bucketStarts[bucket + 1] && turn < turns; turn++) {
      Hash tag = tags.get(turn);
      if (pending && longServing.compareTo(tag) < 0) {
        visitor.account(longServing, History.NO_TURN, decisions - turns);
        pending = false;
      }
      visitor.account(tag, turn, rounds + (turn < ahead ? 1 : 0));
    }
    if (pending) {
      visitor.account(longServing, History.NO_TURN, decisions - turns);
    }
  }

  /** Every node of the counts tree, in heap order. One that was never set is empty. */
  private final class Tree {
    private final byte[] nodes = new byte[2 * CountsTree.BUCKETS * Hash.BYTES];

    /** Hashes some buckets anew, and the long-serving account's. */
    void change(IntStream buckets, long decisions) {
      int[] stale =
          IntStream.concat(buckets, IntStream.of(CountsTree.bucketOf(longServing)))
              .sorted()
              .toArray();
      for (int level = 0; level <= CountsTree.DEPTH; level++) {
        int last = 0;
        for (int bucket : stale) {
          int node = (CountsTree.BUCKETS + bucket) >> level;
          if (node != last) {
            Hash hash =
                level == 0
                    ? hashOf(bucket, decisions)
                    : Merkle.node(node(2 * node), node(2 * node + 1));
            hash.write(nodes, node * Hash.BYTES);
          }
          last = node;
        }
      }
    }

    Hash node(int node) {
      Hash hash = Hash.read(nodes, node * Hash.BYTES);
      int depth = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(node);
      return hash.equals(Hash.ZERO) ? CountsTree.emptySubtree(CountsTree.DEPTH - depth) : hash;
    }

    private Hash hashOf(int bucket, long decisions) {
      var rows =
          new Encoder((1 + bucketStarts[bucket + 1] - bucketStarts[bucket]) * CountsTree.ROW_BYTES);
      visit(bucket, decisions, (tag, _, count) -> rows.put(tag).i64(count));
      return CountsTree.bucketHash(rows.toArray(), 0, rows.size());
    }
  }
}
