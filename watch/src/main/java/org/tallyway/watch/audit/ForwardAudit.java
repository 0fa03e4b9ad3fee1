package org.tallyway.watch.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.tallyway.archive.counts.BareCounts;
import org.tallyway.archive.counts.Latest;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Witness;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.watch.mirror.Download;
import org.tallyway.watch.mirror.LostSlots;

/**
 * Checks the ordinals and counts roots of one bond's windows without the entries before them. It
 * starts from the operator's own counts under one seal, so it can convict, but never vouches. An
 * account's link is the slot of its newest entry, plus 1.
 *
 * <p>It stops at the first window that fails, since that costs the bond of them all.
 */
final class ForwardAudit {
  private final AuditWorld world;
  private final Steps steps;
  private final LaneWatch lane;
  private final BareCounts counts;
  private final WindowRecord first;
  private final Download download;
  private final List<Bytes> leaves = new ArrayList<>();
  private final List<Suspect> suspects = new ArrayList<>();
  private final Map<Hash, Latest> changed = new LinkedHashMap<>();
  private final List<Hash> newAccounts = new ArrayList<>();
  private long savedWindows;
  private boolean reading;
  private boolean failed;
  private int unjudged;

  ForwardAudit(
      AuditWorld world, Steps steps, LaneWatch lane, BareCounts counts, WindowRecord first) {
    this.world = world;
    this.steps = steps;
    this.lane = lane;
    this.counts = counts;
    this.first = first;
    savedWindows = counts.sealedWindows();
    download =
        world.download(
            new LostSlots(),
            new Download.Reader(
                nextWindow(),
                0,
                window ->
                    lane.archive()
                        .record(window)
                        .filter(its -> its.reserved().bond() == first.reserved().bond()),
                (_, _) -> {},
                () -> steps.soon(this::pump)));
  }

  /** For empty counts. */
  void begin() {
    new FirstCounts(world, steps, lane, first, counts, this::readOn).fetchFrom(0);
  }

  /** Goes on from the newest window of the counts, which were saved with these findings. */
  void resume(ForwardFindings findings) {
    var window = new FailedWindow(lane, counts, findings);
    long newest = nextWindow() - 1;
    failed = true;
    reading = false;
    unjudged = findings.suspects().size() + 1;
    findings.suspects().forEach(suspect -> prosecute(suspect, window));
    if (window.agree(newest)) {
      judged();
    } else {
      new CountProbe(world, steps, window, new Loss()).checked(newest, false);
    }
  }

  long bond() {
    return first.reserved().bond();
  }

  /** The first window that it has not read in full. */
  long nextWindow() {
    return Math.max(first.window(), counts.sealedWindows());
  }

  /** Whether it is pursuing the window before {@link #nextWindow}. */
  boolean hasFailed() {
    return failed;
  }

  /** Call it whenever more records are mirrored. */
  void pump() {
    if (reading) {
      download.poll().ifPresent(this::append);
    }
  }

  void save() {
    if (savedWindows < counts.sealedWindows()) {
      save(ForwardFindings.clean(first.window()));
    }
  }

  private void save(ForwardFindings findings) {
    counts.save(findings.toBytes());
    savedWindows = counts.sealedWindows();
  }

  void end() {
    steps.end();
    download.abandon();
  }

  private void readOn() {
    failed = false;
    reading = true;
    pump();
  }

  private void append(Download.Chunk chunk) {
    for (RawEntry entry : chunk.entries()) {
      long slot = chunk.window().firstSlot() + leaves.size();
      leaves.add(entry.leaf());
      Leaf.wellFormed(entry.leaf(), slot)
          .map(this::count)
          .orElse(Optional.of(Suspect.malformed(slot)))
          .filter(this::hasRoomFor)
          .ifPresent(suspects::add);
    }
    if (chunk.endsWindow()) {
      close(chunk.window());
    }
    steps.soon(this::pump);
  }

  /** Each flaw has places of its own, so that cases which may be free crowd out no others. */
  private boolean hasRoomFor(Suspect suspect) {
    return suspects.stream().filter(its -> its.flaw() == suspect.flaw()).count()
        < ForwardFindings.MAX_SUSPECTS / Suspect.Flaw.values().length;
  }

  /** What the mirror has counted of the windows before the first. */
  private long mirroredCount(Hash tag) {
    return lane.read(
            mirror -> mirror.countProof(tag, Math.min(first.window(), mirror.sealedWindows()) - 1))
        .flatMap(proof -> proof)
        .map(CountProof::count)
        .orElse(0L);
  }

  /**
   * The first counts include their own window, so there an account may start at any ordinal above
   * the mirror's.
   */
  private Optional<Suspect> count(Leaf leaf) {
    boolean isCounted = nextWindow() == first.window();
    Latest sealed = counts.latest(leaf.tag());
    Latest before =
        changed.getOrDefault(
            leaf.tag(),
            isCounted
                ? new Latest(Math.max(leaf.ordinal() - 1, mirroredCount(leaf.tag())), 0)
                : sealed);
    if (leaf.ordinal() <= before.count()) {
      return Optional.of(
          before.link() == 0
              ? new Suspect(Suspect.Flaw.REUSED_OLD_ORDINAL, leaf.slot(), 0)
              : new Suspect(Suspect.Flaw.REUSED_ORDINAL, leaf.slot(), before.link() - 1));
    }
    if (before.count() == 0) {
      newAccounts.add(leaf.tag());
    }
    changed.put(leaf.tag(), new Latest(leaf.ordinal(), leaf.slot() + 1));
    return leaf.ordinal() > before.count() + 1 || (isCounted && leaf.ordinal() > sealed.count())
        ? Optional.of(new Suspect(Suspect.Flaw.SKIPPED_ORDINAL, leaf.slot(), leaf.slot()))
        : Optional.empty();
  }

  private void close(WindowRecord sealed) {
    if (sealed.equals(first)) {
      changed
          .entrySet()
          .removeIf(each -> each.getValue().count() != counts.latest(each.getKey()).count());
    }
    counts.seal(sealed.window(), changed);
    newAccounts.stream()
        .filter(counts::isCrowded)
        .findFirst()
        .ifPresent(tag -> suspects.add(Suspect.crowded(sealed.window(), CountsTree.bucketOf(tag))));
    newAccounts.clear();
    var findings =
        new ForwardFindings(
            first.window(), List.copyOf(leaves), List.copyOf(suspects), Optional.empty());
    changed.clear();
    leaves.clear();
    suspects.clear();
    if (!findings.suspects().isEmpty() || !counts.root().equals(sealed.countsRoot())) {
      save(findings);
      resume(findings);
    }
  }

  private void prosecute(Suspect suspect, FailedWindow window) {
    if (suspect.flaw() == Suspect.Flaw.CROWDED_BUCKET) {
      new CrowdCase(world, steps, window, suspect, () -> steps.soon(this::judged)).open();
      return;
    }
    Consumer<Optional<Witness.SealedLeaf>> open =
        mirrored -> {
          CompletableFuture<Progress> judged =
              new ForwardCases(world.prosecutor(), window).open(suspect, mirrored);
          // With no earlier count to go by, such a case may take a deadline and cost nothing.
          boolean mayBeFree =
              suspect.flaw() == Suspect.Flaw.REUSED_OLD_ORDINAL
                  && mirrored.isEmpty()
                  && suspect.window() == first.window();
          if (mayBeFree) {
            steps.soon(this::judged);
          } else {
            steps.after(judged, _ -> judged());
          }
        };
    Optional<Leaf> leaf = Leaf.wellFormed(window.leaf(suspect.slot()).leafBytes(), suspect.slot());
    steps.fetching(
        () ->
            open.accept(
                leaf.flatMap(
                        its ->
                            lane.read(mirror -> Witnesses.entry(mirror, its.tag(), its.ordinal())))
                    .flatMap(found -> found)),
        () -> open.accept(Optional.empty()));
  }

  private void judged() {
    if (--unjudged == 0) {
      readOn();
    }
  }
}
