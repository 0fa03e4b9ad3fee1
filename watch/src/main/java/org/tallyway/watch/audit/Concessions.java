package org.tallyway.watch.audit;

import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.watch.board.Prosecutor;

/**
 * Says which wrong counts roots a bond's {@link ClaimedGaps} explain. Such a window is searched no
 * more, and so screens no other. It stays excluded until every gap is found to be paid for.
 */
final class Concessions {
  /** How many proofs are made in one task of the loop. */
  private static final int MAX_PROOFS_AT_ONCE = 256;

  private final Prosecutor prosecutor;
  private final Steps steps;
  private final Archive archive;
  private final Findings findings;
  private final NavigableMap<Long, RaisedCounts> byBond = new TreeMap<>();
  private int proofsLeft;

  Concessions(Prosecutor prosecutor, Steps steps, Archive archive, Findings findings) {
    this.prosecutor = prosecutor;
    this.steps = steps;
    this.archive = archive;
    this.findings = findings;
  }

  /** Those of the window's bond. */
  ClaimedGaps gapsOf(long window) {
    return raised(window).gaps();
  }

  /** Whether the mirror's own root is the sealed one. */
  boolean areNeedless(long window) {
    return ownRoot(window).equals(record(window).countsRoot());
  }

  /** Does some of the work of {@link #explain}, and says whether that is all of it. */
  boolean prepare(long window) {
    proofsLeft = MAX_PROOFS_AT_ONCE;
    return areNeedless(window)
        || raised(window)
            .root(
                ownRoot(window),
                tag -> --proofsLeft < 0 ? Optional.empty() : archive.countProof(tag, window))
            .isPresent()
        || proofsLeft >= 0;
  }

  /** Whether the mirror's root is the sealed one once the gaps are counted in. */
  boolean explain(long window) {
    return raised(window)
        .root(ownRoot(window), tag -> archive.countProof(tag, window))
        .equals(Optional.of(record(window).countsRoot()));
  }

  /** Turns the mirror's proof under a window into one with the gaps counted in. */
  Optional<CountProof> raise(CountProof own, long window) {
    return raised(window).prove(own, tag -> archive.countProof(tag, window));
  }

  /** Takes back the verdict on a wrong root that the gaps explain. */
  void acquit(long window) {
    settle();
    raised(window)
        .crowded()
        .filter(_ -> !areNeedless(window))
        .ifPresent(bucket -> findings.suspect(Suspect.crowded(window, bucket), archive.notes()));
    if (areNeedless(window) || gapsOf(window).areSettled()) {
      findings.acquit(window);
    } else if (!prosecutor.isGone(bondOf(window))) {
      findings.acquit(window);
      findings.awaitGaps(window);
    }
  }

  /** Judges the wrong roots of this window's bond again, after gaps were added. */
  void review(long window, Runnable then) {
    reviewFrom(firstOfBond(window), bondOf(window), then);
  }

  private void reviewFrom(long from, long bond, Runnable then) {
    long window = findings.nextWrongRoot(from).orElse(-1L);
    if (window < 0 || bondOf(window) != bond || gapsOf(window).isEmpty()) {
      then.run();
      return;
    }
    boolean isPrepared = prepare(window);
    if (isPrepared && explain(window)) {
      acquit(window);
    }
    steps.soon(() -> reviewFrom(isPrepared ? window + 1 : window, bond, then));
  }

  /** Ends the wait of the explained windows, once their gaps are paid for or their bond is gone. */
  void settle() {
    findings
        .firstAwaitingGaps()
        .ifPresent(
            window -> {
              if (prosecutor.isGone(bondOf(window))) {
                findings.excludeAwaiting();
              } else if (gapsOf(window).areSettled()) {
                findings.excuseAwaiting();
              }
            });
  }

  long firstOfBond(long window) {
    return Bisection.first(window, earlier -> bondOf(earlier) == bondOf(window));
  }

  private RaisedCounts raised(long window) {
    long bond = bondOf(window);
    RaisedCounts raised = byBond.get(bond);
    if (raised == null) {
      raised = new RaisedCounts(new ClaimedGaps(archive.notes(), bond));
      if (!byBond.isEmpty() && bond > byBond.lastKey()) {
        byBond.headMap(bond - 1).clear();
        raised.gaps().dropOlder();
      }
      byBond.put(bond, raised);
    }
    return raised;
  }

  private Hash ownRoot(long window) {
    return archive.sealed(window).countsRoot();
  }

  private long bondOf(long window) {
    return record(window).reserved().bond();
  }

  private WindowRecord record(long window) {
    return archive.record(window).orElseThrow();
  }
}
