package org.tallyway.log.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.runtime.Loop;

/**
 * The board of a {@link PracticeLane}. It grants every window and tenure, takes every seal, and
 * answers nothing else. Its genesis is its own, so nothing that is signed under it means anything.
 */
final class PracticeBoard implements BoardApi {
  private static final Duration BLOCK = Duration.ofMillis(50);
  private static final String OPERATOR = "operator";

  private final Loop loop;
  private final List<SigningKey> parties;
  private final Genesis genesis;
  private final PublicKey operator;
  private final List<ReservedWindow> open = new ArrayList<>();
  private final List<WindowRecord> sealed = new ArrayList<>();
  private final MemoryTree records = new MemoryTree();
  private final MemoryTree roots = new MemoryTree();
  private volatile CompletableFuture<Certificate> nextBlock = new CompletableFuture<>();
  private long height;

  PracticeBoard(Loop loop, PublicKey operator, RandomGenerator random) {
    this.loop = loop;
    this.operator = operator;
    parties = Stream.generate(() -> SigningKey.generate(random)).limit(Genesis.PARTIES).toList();
    genesis =
        new Genesis(
            IntStream.range(0, Genesis.PARTIES)
                .mapToObj(i -> new Genesis.Party("p" + i, parties.get(i).publicKey()))
                .toList(),
            List.of(new Genesis.Account(OPERATOR, operator, 1)),
            new Genesis.Operator(OPERATOR, operator, 1),
            1,
            1,
            Timing.DEFAULT,
            Hash.ZERO);
    loop.every(BLOCK, this::makeBlock);
  }

  Genesis genesis() {
    return genesis;
  }

  @Override
  public CompletableFuture<Certified<List<String>>> status(long leastHeight, boolean notes) {
    return inNextBlock(List.of(""));
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> write(WindowWrite write) {
    return CompletableFuture.runAsync(() -> take(write), loop)
        .thenCompose(_ -> inNextBlock(List.of()));
  }

  @Override
  public CompletableFuture<Progress> tenure(Signed<TenureBid> bid) {
    return nextBlock.thenApply(_ -> new Progress.Confirmed());
  }

  private void take(WindowWrite write) {
    for (Signed<Seal> signed : write.seals()) {
      Seal seal = signed.message();
      if (seal.window() == sealed.size() && !open.isEmpty()) {
        sealed.add(
            new WindowRecord(
                open.removeFirst(), seal.used(), seal.root(), seal.countsRoot(), timeMs(), 0));
        records.add(Merkle.leaf(sealed.getLast().toBytes()));
        roots.add(seal.root());
      }
    }
    long deadline = timeMs() + genesis.timing().sealMs();
    write.reservations().stream()
        .map(asked -> asked.message().window())
        .filter(window -> window == sealed.size() + open.size())
        .forEach(
            window ->
                open.add(
                    new ReservedWindow(0, window, Hash.ZERO, operator, 1, timeMs(), deadline)));
  }

  private void makeBlock() {
    CompletableFuture<Certificate> block = nextBlock;
    nextBlock = new CompletableFuture<>();
    block.complete(certificate());
  }

  /** Of the state as it is now. A replica that is behind gets it from its peer, and checks it. */
  private Certificate certificate() {
    height++;
    var lane = new LaneStatus(List.copyOf(open), records.head(), roots.head().root(), Hash.ZERO, 0);
    var status =
        new Status(
            height,
            Hash.ZERO,
            timeMs(),
            loop.utcMillis(),
            Standing.ACTIVE,
            1,
            0,
            Hash.ZERO,
            KeySchedule.initial(genesis),
            List.of(lane),
            TreeHead.EMPTY,
            TreeHead.EMPTY,
            0);
    byte[] message = status.signedBytes(genesis);
    return new Certificate(
        status,
        IntStream.range(0, Genesis.QUORUM)
            .mapToObj(seat -> new PartySignature(seat, parties.get(seat).sign(message)))
            .toList());
  }

  private long timeMs() {
    return height * BLOCK.toMillis();
  }

  private <T> CompletableFuture<Certified<T>> inNextBlock(T value) {
    return nextBlock.thenApplyAsync(block -> new Certified<>(block, value), loop);
  }

  @Override
  public CompletableFuture<Certified<Funds>> funds() {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Certified<List<Proven<WindowRecord>>>> windows(
      int lane, long from, int max) {
    return CompletableFuture.supplyAsync(
        () ->
            new Certified<>(
                certificate(),
                sealed.stream()
                    .skip(from)
                    .map(each -> new Proven<>(each, each.window(), records.path(each.window())))
                    .toList()),
        loop);
  }

  @Override
  public CompletableFuture<Certified<List<Proven<Conviction>>>> convictions(long from, int max) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Certified<OpenDemands>> openDemands(long cursor, int max) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Certified<Progress>> order(Signed<AccountOrder> order) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> demand(List<Filing> filings) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> answer(List<DemandAnswer> answers) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> report(List<Report> reports) {
    return new CompletableFuture<>();
  }
}
