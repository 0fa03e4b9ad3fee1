package org.tallyway.sandbox.scale;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.sandbox.scale.preload.History;
import org.tallyway.sandbox.scale.preload.ReservingBlocks;
import org.tallyway.sandbox.scale.preload.SeededLog;

/**
 * Signs the receipts that the log would have given for preloaded entries. Each is from a full
 * batch, so its demand is as large as any.
 */
final class OldReceipts {
  private final List<SeededLog> logs;
  private final History history;
  private final ReservingBlocks blocks;

  private final Site site;
  private final SigningKey key;
  private final SigningKey wrongKey = SigningKey.generate(new SecureRandom());

  OldReceipts(Site site) throws IOException {
    history = site.history();
    logs = SeededLog.open(site.directory(), site.operator());
    blocks = ReservingBlocks.open(site.directory());
    this.site = site;
    key = site.operator().signingKeys().getFirst();
  }

  /** That many different receipts from all over the lanes, in no order. */
  List<PublicPart> spread(int count, long seed) {
    List<PublicPart> receipts = new ArrayList<>();
    for (SeededLog log : logs.subList(0, Math.min(count, logs.size()))) {
      receipts.addAll(
          history
              .spread(Math.ceilDiv(count - log.lane(), logs.size()), seed)
              .boxed()
              .collect(Collectors.groupingBy(decision -> decision / BatchHeader.MAX_COUNT))
              .values()
              .parallelStream()
              .flatMap(batch -> receipts(log, batch))
              .toList());
    }
    Collections.shuffle(receipts, new SplittableRandom(seed));
    return receipts;
  }

  /** Another leaf in a receipt's slot, which would convict the operator if it had signed it. */
  PublicPart forgery(PublicPart real) {
    Leaf leaf = real.leaf();
    Bytes other = new Leaf(leaf.slot(), leaf.tag(), leaf.ordinal() + 1, leaf.commitment()).bytes();
    return receipt(
        real.header().lane(), real.slot(), other, real.path(), real.header().blockHash(), wrongKey);
  }

  /** For decisions of one batch. It asks no node, so their history stays cold. */
  private Stream<PublicPart> receipts(SeededLog log, List<Long> decisions) {
    List<Bytes> leaves = log.batch(decisions.getFirst() / BatchHeader.MAX_COUNT);
    var tree = new MemoryTree();
    leaves.forEach(leaf -> tree.add(Merkle.leaf(leaf.array())));
    return decisions.stream()
        .map(History::slot)
        .map(
            slot -> {
              int index = (int) (slot % BatchHeader.MAX_COUNT);
              return receipt(
                  log.lane(),
                  slot,
                  leaves.get(index),
                  tree.path(index),
                  blocks.hashFor(history, log.lane(), Windows.windowOf(slot)),
                  key);
            });
  }

  private PublicPart receipt(
      int lane, long slot, Bytes leaf, List<Hash> path, Hash blockHash, SigningKey signer) {
    int index = (int) (slot % BatchHeader.MAX_COUNT);
    Hash root = Merkle.rootFromPath(Merkle.leaf(leaf.array()), index, BatchHeader.MAX_COUNT, path);
    var header =
        new BatchHeader(
            lane, Windows.windowOf(slot), blockHash, slot - index, BatchHeader.MAX_COUNT, root);
    return PublicPart.of(
        Signed.sign(header, site.genesis(), signer), index, leaf, List.copyOf(path));
  }
}
