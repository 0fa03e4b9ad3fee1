package org.tallyway.sandbox.scale.preload;

import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.ItemPacker;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.StoredList;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.WindowItem;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.store.KeyValue;

/**
 * Runs the board's rules on signed reservations and seals, in simulated time and with no group.
 * Every block is stored under index 0, so the state is what a brand-new group starts from.
 */
final class OfflineBoard {
  /** Each window takes a reservation and a seal. */
  private static final int WINDOWS_PER_BLOCK = 100;

  private static final long FIRST_UTC_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  private final Genesis genesis;
  private final SigningKey operator;
  private final BoardStore store;
  private final NavigableMap<Long, Hash> blockHashes = new TreeMap<>();
  private final RandomGenerator nonces = new SplittableRandom(0);

  OfflineBoard(KeyValue files, Genesis genesis, SigningKey operator) {
    this.genesis = genesis;
    this.operator = operator;
    store = new BoardStore(files, genesis);
  }

  /** Reserves and seals a lane's next windows. The lanes must be filled one after another. */
  void confirm(List<Seal> seals) {
    long firstMs = store.head().status().timeMs() + Block.MAX_GAP_MS;
    IntStream.range(0, seals.size())
        .parallel()
        .boxed()
        .flatMap(
            i -> items(seals.get(i), firstMs + (long) i / WINDOWS_PER_BLOCK * Block.MAX_GAP_MS))
        .map(item -> Bytes.wrap(item.toBytes()))
        .toList()
        .stream()
        .gather(Gatherers.windowFixed(2 * WINDOWS_PER_BLOCK))
        .forEach(this::runBlock);
  }

  private void runBlock(List<Bytes> items) {
    Status last = store.head().status();
    long timeMs = last.timeMs() + Block.MAX_GAP_MS;
    try (var packer = new ItemPacker()) {
      items.forEach(packer::add);

      var block =
          new Block(
              last.height() + 1,
              last.blockHash(),
              timeMs,
              FIRST_UTC_MS + timeMs,
              Hash.random(nonces),
              WriteKind.WINDOWS,
              packer.count(),
              packer.packed());
      Halt.check(
          Execution.run(store, block.toBytes(), 0, genesis) == 0,
          "the board takes every preloaded window");
    }
    blockHashes.put(
        last.lanes().stream().mapToLong(LaneStatus::sealedWindows).sum(),
        store.head().status().blockHash());
  }

  ReservingBlocks blocks() {
    return new ReservingBlocks(blockHashes);
  }

  /** Gives an archive every window's record, under a certificate by the parties with these keys. */
  void mirrorInto(
      int lane, Archive archive, List<SigningKey> parties, Consumer<ReservedWindow> reservations) {
    Status status = store.head().status();
    var certificate = new Certificate(status, signatures(parties, status));
    var checkpoint = new Checkpoint(lane, status.lane(lane).log());
    String note = checkpoint.format(signatures(parties, checkpoint), genesis);
    StoredList<WindowRecord> records = store.at(store.head()).lane(lane).records();
    for (long from = 0; from < records.size(); from += BoardApi.MAX_ITEMS) {
      long to = Math.min(records.size(), from + BoardApi.MAX_ITEMS);
      List<WindowRecord> page = LongStream.range(from, to).mapToObj(records::get).toList();
      archive.mirror(certificate, note, page);
      page.forEach(record -> reservations.accept(record.reserved()));
    }
  }

  private Stream<WindowItem> items(Seal seal, long timeMs) {
    var reservation = new Reservation(seal.lane(), seal.window(), timeMs);
    return Stream.of(
        new WindowItem.Reserve(Signed.sign(reservation, genesis, operator)),
        new WindowItem.Close(Signed.sign(seal, genesis, operator)));
  }

  private List<PartySignature> signatures(List<SigningKey> parties, Signable message) {
    return IntStream.range(0, Genesis.QUORUM)
        .mapToObj(i -> new PartySignature(i, parties.get(i).sign(message.signedBytes(genesis))))
        .toList();
  }
}
