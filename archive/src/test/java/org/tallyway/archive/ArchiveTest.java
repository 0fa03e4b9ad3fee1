package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.archive.TestLane.tag;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.archive.window.Misnumbered;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.MemoryKeyValue;

class ArchiveTest {
  private final TestLane lane = new TestLane(TestLane.inMemory(), 1);
  private final Archive archive = lane.archive;

  @Test
  void anotherThreadNeverSeesTheNextSlotGoBack() {
    var ended = new AtomicBoolean();
    var falls =
        CompletableFuture.supplyAsync(
            () -> {
              int seen = 0;
              for (long last = 0; !ended.get(); ) {
                long next = archive.nextSlot();
                seen += next < last ? 1 : 0;
                last = next;
              }
              return seen;
            },
            Thread.ofPlatform().daemon()::start);
    try {
      for (int window = 0; window < 100; window++) {
        lane.fill(3, 3);
        lane.seal();
      }
    } finally {
      ended.set(true);
    }

    assertThat(falls.join()).isZero();
  }

  @Test
  void sealsMatchTheDefinitionsAtEveryTileBoundary() {
    for (int used : new int[] {0, 1, 2, 31, 32, 33, 1023, 1024, 1025, 0, 33_000}) {
      lane.fill(used, 2000);
      Seal seal = lane.seal();
      var tree = new MemoryTree();
      lane.entriesIn(seal.window()).forEach(entry -> tree.add(entry.leaf().hash()));
      assertThat(seal.frontier()).isEqualTo(Frontier.of(used, tree));
      assertThat(seal.countsRoot()).isEqualTo(lane.countsRoot());
      assertThat(archive.seal(seal.window())).isEqualTo(seal);
    }
  }

  @Test
  void aFullWindowSealsAndProves() {
    Frontier expected = Frontier.EMPTY;
    for (int slot = 0; slot < Windows.SIZE; slot++) {
      var leaf = new Leaf(slot, Hash.ZERO, slot + 1, Hash.ZERO);
      expected = expected.with(leaf.hash());
      if (slot == Windows.SIZE - 1) {
        archive.append(List.of(new RawEntry(leaf.bytes(), Optional.empty())));
      } else {
        archive.appendHashOnly(leaf);
      }
    }
    assertThat(lane.seal().frontier()).isEqualTo(expected);
    assertProven(Windows.SIZE - 1);
    assertThat(archive.<SlotProof>prove(prover -> prover.slot(7))).isEmpty();
  }

  @Test
  void usedAndVoidSlotsProveUnderTheCheckpoint() {
    for (int window = 0; window < 70; window++) {
      lane.fill(window * 7 % 45, 20);
      lane.seal();
    }
    for (Entry entry : lane.entries) {
      assertThat(assertProven(entry.leaf().slot())).isEqualTo(entry.leaf().bytes());
    }
    for (long slot : new long[] {0, Windows.SIZE + 7, Windows.firstSlot(70) - 1}) {
      assertThat(assertProven(slot)).isEqualTo(Windows.VOID_LEAF);
    }
    assertThat(archive.<SlotProof>prove(prover -> prover.slot(Windows.firstSlot(70)))).isEmpty();
  }

  @Test
  void everyEarlierCheckpointIsConsistentWithTheNewest() {
    var heads = new ArrayList<TreeHead>();
    for (int window = 0; window < 40; window++) {
      lane.fill(window % 3, 5);
      lane.seal();
      heads.add(lane.board.status().lane(0).log());
    }
    for (TreeHead older : heads) {
      List<Hash> path =
          archive
              .prove(prover -> prover.consistency(Windows.windowOf(older.size()), 40))
              .orElseThrow();
      Merkle.checkConsistency(older, heads.getLast(), path);
    }
    assertThat(archive.<List<Hash>>prove(prover -> prover.consistency(1, 41))).isEmpty();
  }

  @Test
  void aPageIsTheSameWhoeverReadsItsStretches() {
    for (int window = 0; window < 5; window++) {
      lane.append(Collections.nCopies(70, tag(1)));
      lane.seal();
    }
    Executor ownThreads = task -> Thread.ofPlatform().start(task);
    Executor closed = _ -> {};
    for (Executor helpers : List.of(ownThreads, closed)) {
      for (long first : new long[] {1, 63, 64, 65, 128, 350, 351}) {
        StatementPage page =
            archive.prove(prover -> prover.statement(tag(1), first, 257, helpers)).orElseThrow();
        assertThat(page.entries().stream().map(its -> its.verify(lane.board.status()).ordinal()))
            .isEqualTo(LongStream.range(first, Math.min(first + 257, 351)).boxed().toList());
      }
    }
  }

  @Test
  void aPageEndsAtItsCountThoughAWindowIsSealedWhileItIsRead() {
    var log = new TestLane(TestLane.inMemory(), 1);
    List<Hash> seventy = Collections.nCopies(70, tag(1));
    for (int window = 0; window < 2; window++) {
      log.append(seventy);
      log.seal();
    }
    lane.append(seventy);
    archive.closeWindow().join();
    lane.append(seventy);
    log.board.mirrorTo(archive);

    StatementPage page =
        archive
            .prove(
                prover -> {
                  archive.closeWindow().join();
                  return prover.statement(tag(1), 1, 257);
                })
            .orElseThrow();

    assertThat(page.count().orElseThrow().proof().count()).isEqualTo(70);
    assertThat(page.entries()).hasSize(70);
  }

  @Test
  void statementsAreWholeForBusyQuietAndUnknownAccounts() {
    for (int window = 0; window < 12; window++) {
      lane.fill(90, 30);
      lane.seal();
    }
    for (int subject : new int[] {0, 1, 29, 999}) {
      assertThat(lane.verifiedStatement(tag(subject)))
          .isEqualTo(lane.entriesOf(tag(subject)).stream().map(Entry::leaf).toList());
    }
    for (Entry entry : lane.entriesOf(tag(0))) {
      assertThat(archive.entry(tag(0), entry.leaf().ordinal())).contains(entry);
    }
  }

  @Test
  void countsAreProvedAsOfTheCertifiedWindowWhileSealsRunAhead() {
    List<Hash> crowded = LongStream.range(0, 9).mapToObj(i -> new Hash(5, -i, 0, 0)).toList();
    lane.append(crowded.subList(2, 6));
    lane.fill(100, 40);
    lane.seal();
    List<Entry> certified = List.copyOf(lane.entries);
    for (int ahead = 0; ahead < 3; ahead++) {
      lane.append(crowded.subList(ahead, 9));
      lane.fill(100, 80);
      assertThat(archive.closeWindow().join().countsRoot()).isEqualTo(lane.countsRoot());
    }
    for (Hash tag : Stream.concat(crowded.stream(), Stream.of(tag(0), tag(70))).toList()) {
      assertThat(lane.verifiedStatement(tag))
          .isEqualTo(
              certified.stream().map(Entry::leaf).filter(leaf -> leaf.tag().equals(tag)).toList());
    }
  }

  @Test
  void ordinalsAndReadsAreRightWhileSealsWait() {
    var waiting = new ArrayDeque<Runnable>();
    var slow =
        new TestLane(Archive.open(0, new MemoryDirectory(), new MemoryKeyValue(), waiting::add), 2);
    var seals = new ArrayList<CompletableFuture<Seal>>();
    var roots = new ArrayList<Hash>();
    for (int window = 0; window < 9; window++) {
      slow.fill(70, 25);
      seals.add(slow.archive.closeWindow());
      roots.add(slow.countsRoot());
      assertThat(slow.archive.entries(Windows.firstSlot(window), 100))
          .isEqualTo(slow.entriesIn(window).stream().map(RawEntry::of).toList());
      while (window % 3 == 2 && !waiting.isEmpty()) {
        waiting.remove().run();
      }
    }
    assertThat(seals.stream().map(seal -> seal.resultNow().countsRoot())).isEqualTo(roots);
  }

  @Test
  void crookedBytesAreKeptAndMisnumberedLeavesAreNamed() {
    Entry first = TestLane.entry(0, tag(1), 1);
    Entry reused = TestLane.entry(1, tag(1), 1);
    Entry skipped = TestLane.entry(2, tag(2), 5);
    List<RawEntry> sealed =
        List.of(
            RawEntry.of(first),
            RawEntry.of(reused),
            RawEntry.of(skipped),
            new RawEntry(Windows.VOID_LEAF, Optional.empty()),
            RawEntry.of(TestLane.entry(99, tag(3), 1)));
    assertThat(archive.append(sealed))
        .containsExactly(
            new Misnumbered(reused.leaf(), 1, OptionalLong.of(0), 1),
            new Misnumbered(skipped.leaf(), 0, OptionalLong.empty(), 0));
    lane.seal();
    EntryPage page = archive.prove(prover -> prover.entries(0, 10)).orElseThrow();
    page.check(lane.board.record(0), 0);
    assertThat(page.entries()).isEqualTo(sealed);
    assertThat(archive.entry(tag(1), 1)).contains(first);
    assertThat(archive.entry(tag(2), 5)).contains(skipped);
    assertThat(archive.entry(tag(3), 1)).isEmpty();
  }

  @Test
  void anArchiveThatDisputesASealServesOnlyWhatAgreesWithTheBoard() {
    lane.append(List.of(tag(1)));
    Seal honest = lane.seal();
    lane.append(List.of(tag(1)));
    Seal undercounted = archive.closeWindow().join();
    lane.board.accept(new Seal(0, 1, undercounted.frontier(), honest.countsRoot()));
    lane.append(List.of(tag(1)));
    archive.closeWindow().join();
    lane.board.accept(new Seal(0, 2, honest.frontier(), honest.countsRoot()));
    lane.board.mirrorTo(archive);

    StatementPage page = archive.prove(prover -> prover.statement(tag(1), 1, 10)).orElseThrow();
    assertThat(page.count().orElseThrow().window().index()).isZero();
    assertThat(page.entries().stream().map(entry -> entry.verify(lane.board.status()).ordinal()))
        .containsExactly(1L, 2L);
    assertProven(Windows.firstSlot(1));
    assertThat(archive.<SlotProof>prove(prover -> prover.slot(Windows.firstSlot(2)))).isEmpty();
  }

  @Test
  void aLongDisputeOverCountsStillShowsTheEntries() {
    lane.append(List.of(tag(1)));
    Frontier leaves = archive.closeWindow().join().frontier();
    lane.board.accept(new Seal(0, 0, leaves, CountsTree.EMPTY_ROOT));
    lane.board.mirrorTo(archive);

    StatementPage page = archive.prove(prover -> prover.statement(tag(1), 1, 10)).orElseThrow();
    assertThat(page.count()).isEmpty();
    assertThat(page.entries()).hasSize(1);
    assertThat(archive.<StatementPage>prove(prover -> prover.statement(tag(2), 1, 10))).isEmpty();
  }

  @Test
  void aCertificateForAnotherHistoryIsRefused() {
    lane.fill(3, 3);
    lane.seal();
    var fork = new TestBoard();
    fork.accept(new Seal(0, 0, Frontier.EMPTY, CountsTree.EMPTY_ROOT));
    fork.accept(new Seal(0, 1, Frontier.EMPTY, CountsTree.EMPTY_ROOT));
    assertThatThrownBy(() -> fork.mirrorTo(archive)).isInstanceOf(InvalidException.class);
    assertThat(archive.mirroredWindows()).isEqualTo(1);
    assertProven(0);
  }

  @Test
  void aSampleOfEntriesStaysProvableAmongLeavesKeptAsHashesOnly() {
    var held = new ArrayList<Entry>();
    for (int slot = 0; slot < 500; slot++) {
      Entry entry = TestLane.entry(slot, tag(1), slot + 1);
      if (slot % 7 == 3) {
        assertThat(archive.append(List.of(RawEntry.of(entry)))).isEmpty();
        held.add(entry);
      } else {
        archive.appendHashOnly(entry.leaf());
      }
    }
    lane.seal();
    for (Entry entry : held) {
      assertThat(assertProven(entry.leaf().slot())).isEqualTo(entry.leaf().bytes());
      assertThat(archive.entry(tag(1), entry.leaf().ordinal())).contains(entry);
    }
    assertThat(
            archive.prove(prover -> prover.count(tag(1))).orElseThrow().verify(lane.board.status()))
        .isEqualTo(500);
  }

  private Bytes assertProven(long slot) {
    SlotProof proof = archive.prove(prover -> prover.slot(slot)).orElseThrow();
    TreeHead log = Checkpoint.verify(proof.checkpoint(), 0, TestBoard.GENESIS).log();
    Hash root =
        Merkle.rootFromPath(
            Merkle.leaf(proof.leaf().array()), slot, proof.treeSize(), proof.path());
    assertThat(new TreeHead(proof.treeSize(), root)).isEqualTo(log);
    return proof.leaf();
  }
}
