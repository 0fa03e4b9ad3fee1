package org.tallyway.experiments.signatures;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tallyway.client.ledger.PackedReceipts;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;

/** Prints what a receipt weighs in a demand and in the ledger, by the size of its batch. */
final class Sizes {
  /** About a day in. */
  private static final long WINDOW = 100_000;

  void main() {
    var random = new SplittableRandom(1);
    SigningKey key = SigningKey.generate(random);
    for (int size : List.of(1, 2, 4, 16, 100, 256)) {
      long first = Windows.firstSlot(WINDOW);
      var tree = new MemoryTree();
      var leaves = new ArrayList<Leaf>();
      while (leaves.size() < size) {
        leaves.add(new Leaf(first + leaves.size(), Hash.random(random), 1, Hash.random(random)));
        tree.add(leaves.getLast().hash());
      }
      var header = new BatchHeader(0, WINDOW, Hash.random(random), first, size, tree.head().root());
      var signed = new Signed<>(header, key.sign(header.toBytes()));
      List<PublicPart> parts =
          IntStream.range(0, size)
              .mapToObj(i -> PublicPart.of(signed, i, leaves.get(i).bytes(), tree))
              .toList();
      IO.println(
          "batch of %3d: %d B a demand, %d B a claim when the batch is paid together"
              .formatted(
                  size,
                  parts.stream().mapToInt(it -> new Demand.Inclusion(it).toBytes().length).sum() / size,
                  PackedReceipts.pack(parts).length / size));
    }
  }
}
