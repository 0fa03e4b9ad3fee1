package org.tallyway.watch.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.window.Misnumbered;
import org.tallyway.archive.window.SealedWindow;
import org.tallyway.client.demand.Overdue;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.watch.mirror.Download;

/**
 * Fills one archive with a lane's sealed windows, and vouches for those that pass. A window passes
 * when every leaf is well formed, has its body and carries its tag's next ordinal, both rebuilt
 * roots are the board's, each of its accounts has a count that can be proved, and all of it is
 * synced to this watch's disk. A gap in an account's ordinals that an earlier bond has paid for
 * counts against no window of a later one.
 */
final class Audit {
  private static final Logger LOG = System.getLogger(Audit.class.getName());

  /** Windows that are closed and not yet compared. Each holds its counts in memory. */
  private static final int MAX_SEALING = 2;

  private final AuditWorld world;
  private final Steps steps;
  private final Archive archive;
  private final Consumer<LaneReport> publish;
  private final Loss loss;
  private final LossWait wait;
  private final Runnable reopen;
  private final Findings findings;
  private final Download download;
  private final Concessions concessions;
  private final MirrorCounts counts;
  private final SuspectCases cases;
  private final CountProbe probe;
  private final RestatedCounts restated;
  private final GapCases gapCases;
  private final LateSearch late;
  private final Counter mirrored;

  /** Those of the open window's pages, which are needed if it turns out to lack an entry. */
  private final List<WindowProof> proofs = new ArrayList<>();

  private Optional<Signed<Vouch>> vouch = Optional.empty();
  private long durableWindows;

  private int saving;
  private boolean pumping;
  private boolean resumed;
  private boolean goingBack;

  /** Whether the newest window that was compared has another counts root than its seal. */
  private boolean countsDiffer;

  /**
   * @param reopen stops this audit, and starts another from the last save with the same loss
   */
  Audit(
      AuditWorld world,
      Steps steps,
      Archive archive,
      Loss loss,
      Runnable reopen,
      BooleanSupplier anotherSearches,
      Consumer<LaneReport> publish) {
    this.loss = loss;
    this.reopen = reopen;
    this.world = world;
    this.steps = steps;
    this.archive = archive;
    this.publish = publish;
    archive.keepCountsFor(world.genesis().timing(), world.reach()::firstKept);
    findings = Findings.read(archive.marker());
    findings.lastProof().ifPresent(proofs::add);
    loss.recall(archive);
    wait = new LossWait(archive.notes(), world.genesis().timing());
    download =
        world.download(
            loss.slots,
            new Download.Reader(
                archive.openWindow(),
                archive.used(),
                archive::record,
                archive::expect,
                this::pumpSoon));
    concessions = new Concessions(world.prosecutor(), steps, archive, findings);
    counts = new MirrorCounts(archive, findings, concessions, this::saveSearch, anotherSearches);
    cases = new SuspectCases(world, steps, archive, counts, findings);
    probe = new CountProbe(world, steps, counts, loss);
    restated =
        new RestatedCounts(
            world, steps, archive, findings, concessions, loss, probe::dropExplained);
    gapCases = new GapCases(world.prosecutor(), steps, counts, concessions, this::advance);
    late = new LateSearch(world.sources().canvass(), steps, archive, findings, this::heldWindows);
    mirrored =
        world
            .metrics()
            .counter(
                "tallyway_watch_entries_total",
                "Entries mirrored and checked.",
                "lane",
                String.valueOf(archive.lane()));
    durableWindows = archive.sealedWindows();
  }

  /** Takes the board's verified records. Nothing is filed or vouched for before the first call. */
  void mirror(Certificate certificate, String checkpoint, List<WindowRecord> records) {
    if (!records.isEmpty() && records.getFirst().window() > archive.mirroredWindows()) {
      // They were fetched for a mirror that has since been thrown away.
      return;
    }
    if (!resumed) {
      resumed = true;
      resume();
    }
    try {
      archive.mirror(certificate, checkpoint, records);
    } catch (InvalidException twoHistories) {
      stopAt(findings.checkedWindows(), "the board has certified two histories");
    }
    records.forEach(record -> Overdue.lateSeal(record).ifPresent(world.prosecutor()::report));
    if (!records.isEmpty()) {
      passPaidWindows(records.getLast());
    }
    advance();
  }

  /** Picks up the comparisons and the search that a restart cut short. */
  private void resume() {
    archive.indexMisnumbered(excluded());
    long newest = findings.checkedWindows() - 1;
    if (newest >= 0) {
      countsDiffer = !concessions.areNeedless(newest);
      probe.resume(excluded(), newest);
      concessions.review(newest, probe::dropExplained);
    }
    compareUpTo(archive.sealedWindows() - 1);
  }

  private LongStream excluded() {
    return findings.excludedUpTo(archive.sealedWindows()).stream()
        .flatMapToLong(span -> LongStream.rangeClosed(span.first(), span.last()));
  }

  void reachChanged(ReachReport reach, Status status) {
    probe.searchIfWrong();
    restated.review(reach, status);
  }

  /**
   * The window at which the mirror is held up. If its roots have differed from the seals since
   * before {@code reachable}, it cannot tell a new falsehood from that old one, and is held there.
   */
  long heldUpAt(long reachable) {
    long held = heldWindows();
    return held >= reachable
            && reachable > 0
            && countsDiffer
            && (held == reachable ? isInDoubt(reachable - 1) : inheritsWrongRoot(reachable))
        ? reachable - 1
        : held;
  }

  /** A bond's first seal may restate any number of counts that an earlier bond has paid for. */
  private boolean inheritsWrongRoot(long window) {
    return isInDoubt(window) && (!counts.followsItsOwnBond(window) || isInDoubt(window - 1));
  }

  private boolean isInDoubt(long window) {
    return !counts.agree(window) || findings.awaitsGaps(window);
  }

  /** How many windows are rebuilt, compared and durable. */
  private long heldWindows() {
    return Math.min(durableWindows, findings.checkedWindows());
  }

  List<Long> windowsOfCases() {
    return findings.suspects().stream().map(Suspect::window).toList();
  }

  long wholeWindows() {
    return findings.wholeWindows();
  }

  /**
   * Lets vouching go on, and completes with whether anything held it up. Giving up lost entries is
   * durable only once the audit has passed them.
   */
  CompletableFuture<Boolean> clear() {
    boolean stopped = download.isStuck() || findings.stoppedAt().isPresent();
    findings.clear();
    giveUpEntries();
    return (loss.isUnderWay() ? archive.idle() : save()).thenApply(_ -> stopped);
  }

  private void giveUpEntries() {
    wait.end();
    if (download.isStuck()) {
      download.giveUp(wait.silence(durableWindows));
      probe.gaveUpEntries();
    }
  }

  /** A window costs no second bond, so it must not keep the next bond's windows from the audit. */
  private void passPaidWindows(WindowRecord newest) {
    if (!download.isStuck() || world.prosecutor().isGone(newest.reserved().bond())) {
      wait.end();
    } else if (wait.isOver(durableWindows, world.loop().nanoTime())) {
      giveUpEntries();
    } else {
      steps.after(archive.syncNotes(), _ -> {});
    }
  }

  /** Saves the mirror and links it into a directory, unless a loss keeps it from being saved. */
  CompletableFuture<Boolean> export(Path target) {
    return loss.isUnderWay()
        ? completedFuture(false)
        : archive.export(marker(), target).thenApply(_ -> true);
  }

  /** Stops writing, and completes once the archive is saved and idle. */
  CompletableFuture<Void> stop() {
    steps.end();
    download.abandon();
    return loss.isUnderWay() ? archive.idle() : archive.persist(marker());
  }

  private void advance() {
    pumpSoon();
    cases.open();
    if (findings.checkedWindows() > 0) {
      gapCases.open(findings.checkedWindows() - 1);
      concessions.settle();
    }
    late.beginIfNeeded();
    if (loss.note(archive)) {
      steps.after(archive.syncNotes(), _ -> {});
    }
    report();
  }

  /** One chunk a task, so that a long catch-up does not keep the loop from anything else. */
  private void pumpSoon() {
    if (!pumping) {
      pumping = true;
      steps.soon(this::pump);
    }
  }

  private void pump() {
    pumping = false;
    if (archive.openWindow() - findings.checkedWindows() < MAX_SEALING) {
      download.poll().ifPresent(this::append);
    }
  }

  private void append(Download.Chunk chunk) {
    long slot = archive.nextSlot();
    boolean whole = !loss.slots.anyIn(archive.openWindow());
    if (!whole) {
      findings.lacksEntries(archive.openWindow());
      archive.lackEntries();
    }
    ClaimedGaps gaps = concessions.gapsOf(archive.openWindow());
    var leaves = new ArrayList<Leaf>();
    for (RawEntry entry : chunk.entries()) {
      Optional<Leaf> leaf = Leaf.wellFormed(entry.leaf(), slot);
      leaf.ifPresent(leaves::add);
      if (whole && leaf.isEmpty()) {
        findings.suspect(Suspect.malformed(slot), archive.notes());
      } else if (entry.body().isEmpty()) {
        findings.lacksBody(archive.openWindow());
      }
      if (whole && !gaps.isEmpty() && leaf.filter(gaps::hold).isPresent()) {
        findings.suspect(new Suspect(Suspect.Flaw.REUSED_OLD_ORDINAL, slot, 0), archive.notes());
      }
      slot++;
    }
    if (!chunk.entries().isEmpty()) {
      List<Misnumbered> misnumbered = archive.append(chunk.entries());
      misnumbered.forEach(found -> misnumbered(found, whole));
      checkBuckets(leaves, misnumbered);
      mirrored.add(chunk.entries().size());
    }
    proofs.addAll(chunk.proofs());
    if (chunk.endsWindow()) {
      if (!whole) {
        archive.pageEnds().keep(chunk.window(), proofs);
      }
      proofs.clear();
      loss.countIn(archive);
      // Seals finish in order, but their futures' callbacks need not reach the loop in order.
      steps.after(archive.closeWindow(), seal -> compareAndAdvance(seal.window()));
      saveIfIdle();
    }
    pumpSoon();
  }

  /**
   * No account in a crowded bucket has a count that can be proved, under this bond or any other. So
   * each window with such an account's leaf is excluded, and one that adds an account is charged.
   */
  private void checkBuckets(List<Leaf> appended, List<Misnumbered> misnumbered) {
    List<Leaf> crowded =
        appended.stream()
            .filter(leaf -> CountsTree.isCrowded(archive.rowsBeside(leaf.tag())))
            .toList();
    if (crowded.isEmpty()) {
      return;
    }
    long window = archive.openWindow();
    findings.exclude(window);
    Map<Long, Long> countsBefore =
        misnumbered.stream().collect(toMap(Misnumbered::slot, Misnumbered::previousCount));
    crowded.stream()
        .filter(leaf -> countsBefore.getOrDefault(leaf.slot(), leaf.ordinal() - 1) == 0)
        .findFirst()
        .map(leaf -> Suspect.crowded(window, CountsTree.bucketOf(leaf.tag())))
        .ifPresent(
            suspect -> {
              findings.suspect(suspect, archive.notes());
              // A crowd slows all that follows, so its case waits for nothing.
              cases.open();
            });
  }

  private void misnumbered(Misnumbered found, boolean inWholeWindow) {
    long window = archive.openWindow();
    Leaf leaf = found.leaf();
    if (loss.explains(window, leaf.tag(), found.previousCount(), leaf.ordinal() - 1)) {
      return;
    }
    // A window that lacks an entry costs its bond anyway.
    if (inWholeWindow) {
      findings.suspect(Suspect.of(found, findings.lacksAny()), archive.notes());
    } else {
      findings.exclude(window);
    }
  }

  private void compareAndAdvance(long window) {
    compareUpTo(window);
    advance();
  }

  private void compareUpTo(long window) {
    while (findings.checkedWindows() <= window && !goingBack) {
      if (!concessions.prepare(findings.checkedWindows())) {
        steps.soon(() -> compareAndAdvance(window));
        return;
      }
      compare(findings.checkedWindows());
    }
  }

  private void compare(long window) {
    SealedWindow rebuilt = archive.sealed(window);
    WindowRecord sealed = record(window);
    if (!rebuilt.root().equals(sealed.root()) && !loss.slots.anyIn(window)) {
      // Every entry was proven against that root on arrival, so the fault is this watch's own.
      throw new DamagedException(
          "The mirrored leaves do not give the root they were proven under.");
    }
    boolean countsAgree = counts.agree(window);
    countsDiffer = !concessions.areNeedless(window);
    findings.checked(!countsDiffer);
    if (countsDiffer && countsAgree) {
      concessions.acquit(window);
    }
    if (loss.isLearningAt(window)) {
      probe.checked(window, countsAgree);
      if (countsAgree && !loss.slots.anyAfter(window)) {
        loss.learnt(window);
        goingBack = true;
        reopen.run();
      }
    } else if (!loss.slots.anyUpTo(window)) {
      judge(window, countsAgree);
    } else if (!loss.isStillRereadAfter(window)) {
      judge(window, countsAgree);
      saveIfIdle();
    } else if (!loss.slots.anyAfter(window)) {
      // Between two losses, nobody knows which of them held a lost ordinal.
      judge(window, countsAgree);
    }
  }

  private void judge(long window, boolean countsAgree) {
    if (!countsAgree) {
      stopAt(window, "the sealed counts root is wrong");
    }
    probe.checked(window, countsAgree);
  }

  private void stopAt(long window, String why) {
    if (findings.stoppedAt().isEmpty()) {
      LOG.log(
          Level.ERROR,
          "Lane %s, window %s: %s. No more is vouched for until `tallyway watch clear`."
              .formatted(archive.lane(), window, why));
      findings.stopAt(window);
    }
  }

  private void saveSearch() {
    if (!loss.isUnderWay()) {
      var _ = save();
    }
  }

  private void saveIfIdle() {
    if (saving == 0 && !loss.isUnderWay() && durableWindows < archive.openWindow()) {
      var _ = save();
    }
  }

  private CompletableFuture<Void> save() {
    saving++;
    long closedWindows = archive.openWindow();
    CompletableFuture<Void> saved = archive.persist(marker());
    steps.after(
        saved,
        _ -> {
          saving--;
          durableWindows = Math.max(durableWindows, closedWindows);
          report();
          late.beginIfNeeded();
          saveIfIdle();
        });
    return saved;
  }

  private byte[] marker() {
    findings.saveWith(
        proofs.isEmpty()
            ? Optional.empty()
            : Optional.of(proofs.getLast().split(record(archive.openWindow()).used()).getLast()));
    return findings.toBytes();
  }

  private void report() {
    long held = heldWindows();
    long passed = Math.min(held, findings.stoppedAt().orElse(held));
    long vouched = vouch.map(signed -> signed.message().window() + 1).orElse(0L);
    if (passed > vouched && world.mayVouch().getAsBoolean()) {
      vouch = Optional.of(sign(record(passed - 1)));
      vouched = passed;
    }
    OptionalLong waitingSinceMs =
        archive.record(vouched).stream().mapToLong(WindowRecord::sealedAtMs).findFirst();
    publish.accept(
        new LaneReport(
            held,
            findings.lacksAny(),
            countsDiffer,
            archive.countsFrom(),
            vouch,
            findings.stoppedAt(),
            waitingSinceMs));
  }

  private Signed<Vouch> sign(WindowRecord last) {
    var message =
        new Vouch(
            last.lane(),
            last.window(),
            last.root(),
            last.countsRoot(),
            findings.excludedUpTo(last.window()));
    return Signed.sign(message, world.genesis(), world.vouchKey());
  }

  private WindowRecord record(long window) {
    return archive.record(window).orElseThrow();
  }
}
