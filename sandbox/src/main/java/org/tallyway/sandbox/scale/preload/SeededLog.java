package org.tallyway.sandbox.scale.preload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.BlockWriter;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.config.NodeConfig;

/** Makes any part of a preloaded lane, always the same. Any thread may use it. */
public final class SeededLog {
  /** In a deployment's directory: what its test stores need, and what was uploaded to them. */
  static final String FOLDER = "seeded";

  private final History history;
  private final Accounts accounts;
  private final AccountOrder order;
  private final SeededIds ids;

  SeededLog(History history, Accounts accounts, AccountOrder order, SeededIds ids) {
    this.ids = ids;
    this.history = history;
    this.accounts = accounts;
    this.order = order;
  }

  /** Every preloaded lane of a deployment, by its number. Each has all the accounts. */
  public static List<SeededLog> open(Path directory, NodeConfig operator) throws IOException {
    History history = History.of(directory);
    AccountOrder order = AccountOrder.open(directory.resolve(FOLDER));
    Genesis genesis = operator.trust().genesis();
    return IntStream.range(0, genesis.lanes())
        .mapToObj(
            lane ->
                new SeededLog(history, Accounts.of(operator), order, SeededIds.of(genesis, lane)))
        .toList();
  }

  public int lane() {
    return ids.lane();
  }

  SeededIds ids() {
    return ids;
  }

  public int accountOf(long decision) {
    return order.accountOf(decision, history);
  }

  public Decision decision(long number) {
    return accounts.payment(ids.id(number), accountOf(number));
  }

  /** The leaves of a signed batch, by its number. */
  public List<Bytes> batch(long batch) {
    long first = batch * BatchHeader.MAX_COUNT;
    return LongStream.range(first, first + BatchHeader.MAX_COUNT)
        .mapToObj(number -> entry(number).leaf())
        .toList();
  }

  List<RawEntry> window(long window) {
    long first = window * History.PER_WINDOW;
    return LongStream.range(first, first + History.PER_WINDOW).mapToObj(this::entry).toList();
  }

  /** A window as its object holds it. */
  record Packed(Frontier frontier, List<byte[]> blocks) {
    byte[] bytes() {
      var out = new Encoder(blocks.stream().mapToInt(block -> block.length).sum());
      blocks.forEach(out::raw);
      return out.toArray();
    }
  }

  Packed packed(long window, Positions positions) {
    List<RawEntry> entries = window(window);
    var tree = new MemoryTree();
    entries.forEach(entry -> tree.add(Merkle.leaf(entry.leaf().array())));
    List<byte[]> blocks = new ArrayList<>();
    for (int index = 0; index < entries.size(); index += Block.SLOTS) {
      long first = window * History.PER_WINDOW + index;
      var block = new BlockWriter(History.slot(first), positions.of(first));
      for (int i = 0; i < Block.SLOTS; i++) {
        block.add(new StoredEntry(positions.linkFrom(first + i, history), entries.get(index + i)));
      }
      blocks.add(block.finish(entries.size(), Windows.withVoids(entries.size(), tree)));
    }
    return new Packed(Frontier.of(entries.size(), tree), blocks);
  }

  private RawEntry entry(long number) {
    Decision decision = decision(number);
    Passbook passbook = accounts.passbookFor(decision);
    Body body = passbook.encrypt(decision).published();
    var leaf =
        new Leaf(
            History.slot(number), passbook.tag(), history.ordinalOf(number), body.commitment());
    return new RawEntry(leaf.bytes(), Optional.of(body));
  }
}
