package org.tallyway.watch.mirror;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.Loop;
import org.tallyway.watch.board.Prosecutor;

/**
 * Gets one run of a sealed window's entries, whatever the sources do. It moves on from one that
 * fails, stalls or drips, and in the end demands the entries on the board, where silence convicts.
 * Every entry that it takes has been proven against the certified root.
 */
final class ChunkFetch {
  private static final Logger LOG = System.getLogger(ChunkFetch.class.getName());

  /** A source that has not answered by now is raced by the next. */
  private static final Duration HEDGE_AFTER = Duration.ofSeconds(1);

  /** Sources learn of a seal when this watch does, so the first try is often a moment early. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(5);

  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  /** Longer than a failover, so that an honest log is seldom troubled with a demand. */
  static final Duration DEMAND_AFTER = Duration.ofSeconds(5);

  /** A source may refuse a page for the sake of one entry, so failed pages shrink by this. */
  static final int SHRINK = 8;

  /** The ledger may have been out of reach, and a receipt may be claimed late. */
  private static final Duration SEEK_AGAIN_AFTER = Duration.ofSeconds(10);

  private static final int ROUNDS_BEFORE_SHRINKING = 5;

  /** Stands in the mirror for a lost entry. */
  private static final RawEntry STAND_IN = new RawEntry(Windows.VOID_LEAF, Optional.empty());

  private final Loop loop;
  private final Sources sources;
  private final Prosecutor prosecutor;
  private final LostSlots lost;
  private final LostLeaves leaves;
  private final WindowRecord window;
  private final int first;
  private final int end;
  private final Consumer<ChunkFetch> onDone;
  private final List<RawEntry> entries = new ArrayList<>();
  private final List<WindowProof> proofs = new ArrayList<>();
  private int provenBelow = -1;
  private int pagesInStretch;
  private int source;
  private int limit = EntryPage.MAX_ENTRIES;
  private int failures;

  /** Numbers the tries, so that only the newest one's ending starts another. */
  private long attempt;

  private boolean abandoned;
  private boolean missed;
  private boolean passing;
  private @Nullable CompletableFuture<Certified<Progress>> demand;

  ChunkFetch(
      Loop loop,
      Sources sources,
      Prosecutor prosecutor,
      LostSlots lost,
      LostLeaves leaves,
      WindowRecord window,
      int first,
      Consumer<ChunkFetch> onDone) {
    this.loop = loop;
    this.sources = sources;
    this.prosecutor = prosecutor;
    this.lost = lost;
    this.leaves = leaves;
    this.window = window;
    this.first = first;
    this.onDone = onDone;
    end = Math.min(window.used(), first + EntryPage.MAX_ENTRIES);
    source = sources.preferred();
  }

  void start() {
    if (isWanted()) {
      ask();
      askParties(sources.parties().firstTry());
      loop.schedule(DEMAND_AFTER, this::demandNext);
    }
  }

  void abandon() {
    abandoned = true;
    stopDemanding();
  }

  /** Whether the operator has missed its demand, and no source has given the entries since. */
  boolean isStuck() {
    return missed && isWanted();
  }

  boolean isDone() {
    return next() == end;
  }

  boolean endsWindow() {
    return end == window.used();
  }

  WindowRecord window() {
    return window;
  }

  int size() {
    return end - first;
  }

  int end() {
    return end;
  }

  List<RawEntry> entries() {
    return entries;
  }

  List<WindowProof> proofs() {
    return proofs;
  }

  int next() {
    return first + entries.size();
  }

  boolean isWanted() {
    return !abandoned && !isDone();
  }

  private long nextSlot() {
    return window.firstSlot() + next();
  }

  /** Passes the next slots, as far as the mirror has gone without them before. */
  void takeStandIns() {
    while (isWanted() && lost.next(nextSlot()) == nextSlot()) {
      take(next(), List.of(STAND_IN));
    }
  }

  /** How many of the next entries, up to so many, may be asked for in one page. */
  int room(int most) {
    return (int) Math.min(Math.min(most, end - next()), lost.next(nextSlot()) - nextSlot());
  }

  /** Takes the page whenever it comes, if it is the next by then. */
  CompletableFuture<Optional<EntryPage>> askFor(ArchiveApi server, int from, int wanted) {
    return server
        .entries(window, from, wanted)
        .thenApply(
            page -> {
              page.ifPresent(got -> loop.execute(() -> takeIfNext(from, got)));
              return page;
            });
  }

  private void takeIfNext(int from, EntryPage page) {
    if (from <= next()) {
      take(from, page.entries(), page.proof());
    }
  }

  /** Goes on without the next entry, and with its leaf if that is known. */
  void goWithoutNext(Optional<Bytes> leaf) {
    if (leaf.isEmpty()) {
      lost.add(nextSlot());
    }
    take(next(), List.of(leaf.map(its -> new RawEntry(its, Optional.empty())).orElse(STAND_IN)));
  }

  private void ask() {
    takeStandIns();
    if (!isWanted() || passing) {
      return;
    }
    if (lost.isGivenUp(window.window())) {
      passing = true;
      new LossPass(loop, prosecutor, sources.canvass(), lost, leaves, this).start();
      return;
    }
    long thisAttempt = ++attempt;
    int from = next();
    int wanted = room(limit);
    Loop.Timer hedge = loop.schedule(HEDGE_AFTER, this::askAnother);
    BiConsumer<Optional<EntryPage>, Boolean> ended =
        (page, newest) -> {
          hedge.cancel();
          page.ifPresent(got -> take(from, got.entries(), got.proof()));
          if (newest) {
            goOn(page.map(got -> got.bodies().size()).orElse(0), wanted);
          }
        };
    var _ =
        sources
            .get(source)
            .entries(window, from, wanted)
            .thenAccept(page -> loop.execute(() -> ended.accept(page, thisAttempt == attempt)));
  }

  /**
   * This goes on beside the sources, since one of those may be just quick enough to keep its turn.
   */
  private void askParties(int thisTry) {
    if (!isWanted()) {
      return;
    }
    if (!sources.parties().mayHold(window.window())) {
      loop.schedule(HEDGE_AFTER, () -> askParties(thisTry));
      return;
    }
    var _ =
        sources
            .parties()
            .parcelWith(nextSlot(), window, thisTry)
            .thenAccept(parcel -> loop.execute(() -> takeParcel(parcel, thisTry)));
  }

  private void takeParcel(Optional<Parcel> parcel, int thisTry) {
    parcel.ifPresent(
        got -> take(Windows.indexOf(got.firstSlot()), got.page().entries(), got.page().proof()));
    loop.schedule(
        parcel.isPresent() ? Duration.ZERO : LONGEST_PAUSE, () -> askParties(thisTry + 1));
  }

  private void goOn(int received, int wanted) {
    if (received > 0) {
      failures = 0;
      limit = EntryPage.MAX_ENTRIES;
      if (received == wanted) {
        sources.servedWell(source);
        ask();
      } else {
        askAnother();
      }
    } else if (++failures % sources.size() != 0) {
      askAnother();
    } else {
      int rounds = failures / sources.size();
      if (rounds >= ROUNDS_BEFORE_SHRINKING) {
        limit = limit == 1 ? EntryPage.MAX_ENTRIES : Math.max(1, wanted / SHRINK);
      }
      Duration pause = FIRST_PAUSE.multipliedBy((long) rounds * rounds);
      loop.schedule(Collections.min(List.of(pause, LONGEST_PAUSE)), this::askAnother);
    }
  }

  /** It waits for no person, since a worker's demand could meanwhile take a second bond. */
  private void seekLeaves() {
    if (isWanted()) {
      var _ =
          leaves
              .seek(window, next(), end)
              .thenAccept(_ -> loop.schedule(SEEK_AGAIN_AFTER, this::seekLeaves));
    }
  }

  private void askAnother() {
    source = (source + 1) % sources.size();
    ask();
  }

  /** Only the proofs at the ends of each proven stretch are kept, however short the pages are. */
  private void take(int from, List<RawEntry> run, WindowProof proof) {
    if (isWanted() && next() - from < run.size()) {
      pagesInStretch = provenBelow == next() ? pagesInStretch + 1 : 1;
      if (pagesInStretch > 2) {
        proofs.removeLast();
      }
      proofs.add(proof);
      provenBelow = from + run.size();
    }
    take(from, run);
  }

  /** Takes what is new in a run that starts at or before the next index. */
  private void take(int from, List<RawEntry> run) {
    int known = next() - from;
    if (isWanted() && known < run.size()) {
      entries.addAll(run.subList(known, run.size()));
      if (isDone()) {
        stopDemanding();
        onDone.accept(this);
      }
    }
  }

  private void demandNext() {
    demandBelow(end);
  }

  private void demandBelow(int index) {
    if (isWanted() && prosecutor.canDemand() && !lost.isGivenUp(window.window())) {
      int from = next();
      int count = Math.min(Demand.Range.MAX_SLOTS, (index > from ? index : end) - from);
      demand = prosecutor.demand(new Demand.Range(window.lane(), window.firstSlot() + from, count));
      var _ = demand.thenAccept(news -> loop.execute(() -> takeAnswer(from, count, news.value())));
    }
  }

  /**
   * After any other conviction than a malformed leaf's, only the sources are asked: the operator
   * may yet publish the entries.
   */
  private void takeAnswer(int from, int count, Progress settled) {
    if (settled instanceof Progress.Answered(Answer.Entries answer, _)) {
      long firstSlot = window.firstSlot() + from;
      take(
          from,
          answer.entries().stream()
              .filter(entry -> entry.leaf().slot() >= firstSlot)
              .limit(count)
              .map(RawEntry::of)
              .toList(),
          answer.proof());
      demandNext();
    } else if (settled instanceof Progress.Convicted(var conviction)
        && conviction.item().evidence()
            instanceof Evidence.MalformedLeaf(Witness.SealedLeaf leaf)) {
      int index = Windows.indexOf(leaf.slot());
      if (index == next()) {
        take(index, List.of(new RawEntry(leaf.leafBytes(), Optional.empty())), leaf.proof());
      }
      demandBelow(index);
    } else if (settled instanceof Progress.Convicted && isWanted()) {
      missed = true;
      seekLeaves();
      LOG.log(
          Level.ERROR,
          "Lane %s, window %s: nobody gives some entries, so the audit waits. It goes on without them after `tallyway watch clear`, or once the lane has worked under a new bond for two demand deadlines."
              .formatted(window.lane(), window.window()));
    } else if (settled instanceof Progress.Refused) {
      loop.schedule(DEMAND_AFTER, this::demandNext);
    }
  }

  private void stopDemanding() {
    if (demand != null) {
      demand.cancel(false);
    }
  }
}
