package org.tallyway.watch.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.ledgerapi.ClaimAudit;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.Loop;
import org.tallyway.watch.board.Prosecutor;

/**
 * Has the ledger's claims in one lane compared with the mirror, and files each spent receipt that
 * the seal contradicts. It runs on the ledger client's loop.
 */
public final class SpentCheck {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(8);

  /**
   * Once a window's check begins, a claim in it needs a proof. Waiting this many periods keeps that
   * from slowing the payments that were on their way when it was sealed.
   */
  private static final int PERIODS_OF_GRACE = 2;

  /** Slots this close together are read in one go. */
  private static final int READ_SPAN = 1024;

  private final int lane;
  private final LaneWatch watch;
  private final ClaimAudit claims;
  private final Prosecutor prosecutor;
  private final Loop loop;
  private final Executor readers;
  private final Deque<Long> recentlyMirrored = new ArrayDeque<>();
  private Duration pause = PERIOD;
  private long checkedWindows;

  public SpentCheck(
      int lane,
      LaneWatch watch,
      ClaimAudit claims,
      Prosecutor prosecutor,
      Loop loop,
      Executor readers) {
    this.lane = lane;
    this.watch = watch;
    this.claims = claims;
    this.prosecutor = prosecutor;
    this.loop = loop;
    this.readers = readers;
  }

  public void start() {
    loop.schedule(pause, this::check);
  }

  /** How many windows' claims this watch has seen checked. */
  public long checkedWindows() {
    return checkedWindows;
  }

  private void check() {
    long mirrored = watch.report().mirroredWindows();
    recentlyMirrored.add(mirrored);
    long windows =
        recentlyMirrored.size() > PERIODS_OF_GRACE
            ? Math.min(mirrored, recentlyMirrored.remove())
            : 0;
    ClaimAudit.SealedLeaves sealed = slots -> read(archive -> sealedHashes(archive, slots));
    claims.checkStrays(lane, windows, sealed, this::file);
    if (windows <= checkedWindows) {
      start();
      return;
    }
    var _ =
        claims
            .check(lane, windows, sealed, this::file)
            .whenComplete((_, failure) -> loop.execute(() -> ended(windows, failure == null)));
  }

  private void ended(long windows, boolean checked) {
    checkedWindows = checked ? windows : checkedWindows;
    pause = checked ? PERIOD : Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
    start();
  }

  /** Fails for a window that the mirror lacks, as while it is copied afresh. */
  private static List<Hash> sealedHashes(Archive archive, long[] slots) {
    List<Hash> hashes = new ArrayList<>(slots.length);
    while (hashes.size() < slots.length) {
      long first = slots[hashes.size()];
      long window = Windows.windowOf(first);
      long limit = Math.min(first + READ_SPAN, Windows.firstSlot(window + 1));
      var indexes = new ArrayList<Integer>();
      for (int i = hashes.size(); i < slots.length && slots[i] < limit; i++) {
        indexes.add(Windows.indexOf(slots[i]));
      }
      hashes.addAll(archive.leafHashes(window, indexes));
    }
    return hashes;
  }

  private CompletableFuture<?> file(List<PublicPart> contradicted) {
    return read(archive ->
            contradicted.stream()
                .filter(part -> isWhole(archive, part.window()))
                .map(part -> evidence(archive, part))
                .toList())
        .thenCompose(
            all ->
                CompletableFuture.allOf(
                    all.stream().map(prosecutor::report).toArray(CompletableFuture[]::new)));
  }

  /** A window that lacks entries proves nothing. The ledger keeps such claims whole. */
  private static boolean isWhole(Archive archive, long window) {
    return archive.sealed(window).root().equals(archive.record(window).orElseThrow().root());
  }

  private static Evidence evidence(Archive archive, PublicPart part) {
    return Judge.provenByReceipt(part, archive.record(part.window()).orElseThrow())
        .orElseGet(
            () ->
                new Evidence.ReceiptContradictsSeal(
                    part, Optional.of(Witnesses.leaf(archive, part.slot()).orElseThrow().proof())));
  }

  private <T> CompletableFuture<T> read(Function<Archive, T> reader) {
    return completedFuture(reader)
        .thenComposeAsync(_ -> ColdRead.OWN.run(() -> watch.read(reader), readers), readers)
        .thenApply(Optional::orElseThrow);
  }
}
