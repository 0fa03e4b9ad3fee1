package org.tallyway.client.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.log.SlotRun;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;

class HeldEntriesTest {
  private static final long WINDOW = 3;

  @Test
  void aWatchPassesExactlyIfAllThatItLacksIsWrittenOff() {
    var key = SigningKey.generate(new Random(1)).publicKey();
    int passed = 0;
    for (int seed = 1; seed <= 200; seed++) {
      var random = new Random(seed);
      int used = 1 + random.nextInt(seed % 10 == 0 ? 10_000 : 40);
      var lacked = new BitSet();
      random.ints(3, 0, used).forEach(lacked::set);
      List<SlotRun> runs =
          new ArrayList<>(List.of(new SlotRun(Windows.firstSlot(WINDOW + 1), used)));
      lacked.stream()
          .filter(_ -> random.nextInt(5) > 0)
          .forEach(index -> runs.add(new SlotRun(Windows.firstSlot(WINDOW) + index, 1)));
      var window =
          new WindowRecord(
              new ReservedWindow(0, WINDOW, Hash.ZERO, key, 1, 0, 0),
              used,
              Hash.ZERO,
              Hash.ZERO,
              0,
              0);

      boolean passes = new HeldEntries(new Lacking(lacked)).areAllBut(runs, window);
      assertThat(passes).as("seed %s", seed).isEqualTo(runs.size() == 1 + lacked.cardinality());
      passed += passes ? 1 : 0;
    }
    assertThat(passed).isBetween(20, 180);
  }

  /** As a real one, it gives short pages, and none with an entry that it lacks. */
  private record Lacking(BitSet lacked) implements ArchiveApi {
    @Override
    public CompletableFuture<Optional<EntryPage>> entries(
        WindowRecord window, int first, int limit) {
      List<WindowProof.Placed> leaves =
          IntStream.range(first, first + Math.min(limit, 1000))
              .mapToObj(index -> new WindowProof.Placed(index, Windows.VOID_LEAF))
              .toList();
      var page =
          new EntryPage(
              new WindowProof(leaves, List.of()),
              Collections.nCopies(leaves.size(), Optional.empty()));
      return completedFuture(
          Optional.of(page).filter(_ -> lacked.get(first, first + leaves.size()).isEmpty()));
    }

    @Override
    public CompletableFuture<Optional<CertifiedLeaves>> leaves(LeavesRequest request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<StatementPage>> statement(
        Hash lookupToken, int lane, long firstOrdinal, int limit) {
      throw new UnsupportedOperationException();
    }
  }
}
