package org.tallyway.board.lead;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.AtEachLevel;
import org.tallyway.board.Cast;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Allowance;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Level;

/**
 * Floods in board time, at a tenth of the default deadline. {@code -Dtallyway.scale=10} runs them
 * in full.
 */
@AtEachLevel
class FloodTest {
  private static final int SCALE = Integer.getInteger("tallyway.scale", 1);
  private static final Timing TIMING = Timing.scaled(30_000, SCALE * 60_000L);

  private final int level;

  FloodTest(int level) {
    this.level = level;
  }

  @Test
  void aFloodIsAnsweredInHalfTheDeadlineWhileSealsGoStraightIn() {
    Chain chain = new Chain(5, TIMING).at(level);
    if (level >= Level.SIXTH) {
      chain.pledgeBoth(1);
    }
    Cast.Filled window = chain.sealedWindow(Windows.SIZE / 10 * SCALE);
    List<Integer> slots =
        IntStream.range(0, 20_000 * SCALE).map(i -> 5 * i).boxed().collect(Collectors.toList());
    Collections.shuffle(slots, chain.cast.random);
    Deque<Filing> unsent =
        slots.stream().map(window::demand).collect(Collectors.toCollection(ArrayDeque::new));
    Responder log = new Responder(chain, window);
    long startMs = chain.status().timeMs();
    while (chain.status().notices().size() < 2L * slots.size()) {
      while (!unsent.isEmpty()
          && chain.admit(WriteKind.DEMANDS, List.of(unsent.element())).getFirst()
              instanceof Progress.Queued) {
        unsent.remove();
      }
      log.answerNew();
      long sealed = chain.status().lane(1).sealedWindows();
      chain.admit(
          WriteKind.WINDOWS,
          new WindowWrite(List.of(), List.of(chain.cast.reservation(1, sealed))).items());
      log.run(3);
      chain.admit(
          WriteKind.WINDOWS,
          new WindowWrite(List.of(chain.cast.emptySeal(1, sealed)), List.of()).items());
      log.run(3);
      assertThat(chain.status().lane(1).sealedWindows()).isEqualTo(sealed + 1);
      log.run(14);
      assertThat(chain.status().timeMs() - startMs).isLessThanOrEqualTo(TIMING.demandMs() / 2);
    }
    System.getLogger("flood")
        .log(
            System.Logger.Level.INFO,
            "answered in {0} ms of board time",
            chain.status().timeMs() - startMs);
    assertThat(chain.convictions()).isEmpty();
  }

  @Test
  void anEndlessFloodOnASlowBoardSlashesNobodyAndStarvesNoAccount() {
    Timing timing = Timing.scaled(6_000, 12_000);
    Chain chain = new Chain(6, timing, 1 << 20).at(level);
    Cast.Filled window = chain.sealedWindow(40_000);
    Responder log = new Responder(chain, window);
    int next = 0;
    for (int round = 0; round < 20; round++) {
      while (chain.admit(WriteKind.DEMANDS, List.of(window.demand(next))).getFirst()
          instanceof Progress.Queued) {
        next++;
      }
      // The worker's own filing is at the very back of the crowd's line.
      Demand workers = window.demand(next - 1).demand();
      assertThat(chain.admit(WriteKind.DEMANDS, List.of(chain.cast.byUnion(workers))))
          .containsExactly(new Progress.Queued());
      for (int block = 0; block < 8; block++) {
        log.answerNew();
        chain.step(500);
        assertThat(chain.store.openDemands(0, 1, chain.status()).demands())
            .noneMatch(open -> open.isOverdue(chain.status().timeMs(), chain.status().height()));
      }
      assertThat(chain.state().dockets().find(workers.id())).isPresent();
    }
    assertThat(chain.convictions()).isEmpty();
  }

  /** At the first level the same flood does slash, which shows that it is heavy enough. */
  @Test
  void anEndlessFloodOfEntryDemandsOnTheFullestBucketsSlashesNobody() {
    Chain chain = new Chain(9, Timing.scaled(6_000, 12_000)).at(level);
    List<Bytes> buckets = Stream.generate(() -> fullBucket(chain)).limit(4).toList();
    Hash root =
        Merkle.rootFromPath(hashOf(buckets.getFirst()), 0, CountsTree.BUCKETS, pathOf(0, buckets));
    chain.reserve();
    chain.seal(
        Signed.sign(new Seal(0, 0, Frontier.EMPTY, root), chain.cast.genesis, chain.cast.signing));

    long cursor = 0;
    long asked = 0;
    for (int block = 0; block < 2_000; block++) {
      for (int i = 0; i < 8; i++) {
        var demand =
            new Demand.NthEntry(
                0, new Hash((asked % 4) << (Long.SIZE - CountsTree.DEPTH), 0, 0, asked++), 1, 1);
        chain.admit(WriteKind.DEMANDS, List.of(chain.cast.byUnion(demand)));
      }
      OpenDemands page = chain.store.openDemands(cursor, BoardApi.MAX_ITEMS, chain.status());
      cursor = page.next();
      for (OpenDemand open : page.demands()) {
        Hash tag = ((Demand.NthEntry) open.demand()).tag();
        int bucket = CountsTree.bucketOf(tag);
        var proof = new CountProof(tag, buckets.get(bucket), pathOf(bucket, buckets));
        chain.admit(
            WriteKind.ANSWERS,
            List.of(new DemandAnswer(open.demand().id(), new Answer.Count(0, 0, proof))));
      }
      chain.step(Block.MIN_GAP_MS);
    }

    Status end = chain.status();
    boolean slashable =
        end.convictions().size() > 0
            || chain.store.openDemands(0, 1, end).demands().stream()
                .anyMatch(open -> open.isOverdue(end.timeMs(), end.height()));
    assertThat(slashable).isEqualTo(level < Level.SECOND);
    assertThat(end.notices().size()).as("filings and answers").isGreaterThan(2_000);
  }

  /** Random, since a block packs what repeats. */
  private static Bytes fullBucket(Chain chain) {
    byte[] rows = new byte[CountsTree.MAX_BUCKET_ROWS * CountsTree.ROW_BYTES];
    chain.cast.random.nextBytes(rows);
    return Bytes.wrap(rows);
  }

  private static Hash hashOf(Bytes rows) {
    return CountsTree.bucketHash(rows.array(), 0, rows.length());
  }

  /** In a map that has only these first four buckets. */
  private static List<Hash> pathOf(int bucket, List<Bytes> four) {
    int other = ~bucket & 2;
    return Stream.concat(
            Stream.of(
                hashOf(four.get(bucket ^ 1)),
                Merkle.node(hashOf(four.get(other)), hashOf(four.get(other + 1)))),
            IntStream.range(2, CountsTree.DEPTH).mapToObj(CountsTree::emptySubtree))
        .toList();
  }

  @Test
  void anOperatorThatAnswersNothingCannotStopDemandsOrOutrunTheAllowance() {
    Timing timing = Timing.scaled(6_000, 12_000);
    Chain chain = new Chain(7, timing).at(level);
    Cast.Filled window = chain.sealedWindow(3_000);
    chain.admit(WriteKind.DEMANDS, IntStream.range(0, 3_000).mapToObj(window::demand).toList());
    chain.idle(40, 50);
    long answerShare = 40 * Block.MAX_BYTES / 2;
    long claimed = chain.status().openDemands() * Allowance.claimOf(window.demand(0).demand());
    assertThat(claimed).isBetween(answerShare, answerShare * 5 / 4);
    chain.idle(40, 50);
    assertThat(chain.status().openDemands()).isEqualTo(3_000);
  }

  @Test
  void everyVictimOfAVoidedWindowGetsAConvictionAndTheBondGoesOnce() {
    int victims = 1_200 * SCALE;
    Chain chain = new Chain(8, TIMING).at(level);
    Cast.Filled window = chain.cast.fill(chain.reserve(), victims);
    chain.seal(chain.cast.emptySeal(0, 0));
    long startMs = chain.status().timeMs();
    chain.admit(
        WriteKind.DEMANDS, IntStream.range(0, victims / 2).mapToObj(window::demand).toList());
    chain.admit(
        WriteKind.EVIDENCE,
        IntStream.range(victims / 2, victims)
            .mapToObj(
                i ->
                    new Report(
                        new Evidence.ReceiptContradictsSeal(window.receipt(i), Optional.empty()),
                        null))
            .toList());
    while (chain.status().convictions().size() < victims) {
      chain.step(50);
      assertThat(chain.status().timeMs() - startMs).isLessThan(TIMING.demandMs());
    }
    System.getLogger("flood")
        .log(
            System.Logger.Level.INFO,
            "convicted in {0} ms of board time",
            chain.status().timeMs() - startMs);
    assertThat(chain.convictions().stream().mapToLong(Conviction::forfeited).sum())
        .isEqualTo(Cast.BOND);
    assertThat(chain.status().openDemands()).isZero();
  }

  /** An honest log that follows the open demands. */
  private static final class Responder {
    private final Chain chain;
    private final Cast.Filled window;
    private long cursor;

    Responder(Chain chain, Cast.Filled window) {
      this.chain = chain;
      this.window = window;
    }

    void answerNew() {
      OpenDemands page = chain.store.openDemands(cursor, BoardApi.MAX_ITEMS, chain.status());
      cursor = page.next();
      assertThat(
              chain.admit(
                  WriteKind.ANSWERS,
                  page.demands().stream().map(open -> window.answer(open.demand())).toList()))
          .allMatch(Progress.Queued.class::isInstance);
    }

    void run(int blocks) {
      for (int i = 0; i < blocks; i++) {
        chain.step(Block.MIN_GAP_MS);
        answerNew();
      }
    }
  }
}
