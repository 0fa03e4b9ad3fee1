package org.tallyway.watch.audit;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.watch.mirror.Canvass;

/**
 * Asks again for the leaves that a mirror has gone without, for as long as it lacks any. A slot
 * with no leaf may be anyone's, so no census passes it. The mirror's stand-ins are the only list of
 * them, and they are taken oldest first.
 */
final class LateSearch {
  private static final Duration PAUSE = Duration.ofSeconds(5);

  /** How many slots one task of the loop looks at. */
  private static final int SLOTS_AT_ONCE = 1024;

  private final Canvass canvass;
  private final Steps steps;
  private final Archive archive;
  private final Findings findings;
  private final LongSupplier savedWindows;
  private boolean searching;

  /** {@code savedWindows} are those whose stand-ins no restart can replace. */
  LateSearch(
      Canvass canvass, Steps steps, Archive archive, Findings findings, LongSupplier savedWindows) {
    this.canvass = canvass;
    this.steps = steps;
    this.archive = archive;
    this.findings = findings;
    this.savedWindows = savedWindows;
  }

  void beginIfNeeded() {
    if (!searching && findings.wholeWindows() < savedWindows.getAsLong()) {
      searching = true;
      search(archive.record(findings.wholeWindows()).orElseThrow(), 0);
    }
  }

  private void search(WindowRecord window, int from) {
    if (from >= window.used() || archive.sealed(window.window()).hasLeavesOf(window)) {
      passWindow(window.window());
      return;
    }
    steps.fetching(
        () -> {
          List<Integer> lacked = lackedAmong(window, from);
          // The first alone, since one that is lost for good is asked for again and again.
          ask(
              window,
              lacked.stream().limit(1).toList(),
              from,
              () ->
                  ask(
                      window,
                      lacked.stream().skip(1).toList(),
                      from,
                      () -> search(window, from + SLOTS_AT_ONCE)));
        },
        () -> searchLater(window, from));
  }

  private List<Integer> lackedAmong(WindowRecord window, int from) {
    List<Integer> indexes =
        IntStream.range(from, Math.min(window.used(), from + SLOTS_AT_ONCE)).boxed().toList();
    List<Hash> held = archive.leafHashes(window.window(), indexes);
    return indexes.stream()
        .filter(index -> held.get(index - from).equals(Windows.voidSubtree(0)))
        .filter(index -> archive.lateLeaves().at(window.firstSlot() + index).isEmpty())
        .toList();
  }

  private void ask(WindowRecord window, List<Integer> indexes, int from, Runnable ifAllCame) {
    steps.after(
        canvass.leaves(window, indexes),
        found -> {
          archive.lateLeaves().keep(bySlot(window, found));
          if (found.keySet().containsAll(indexes)) {
            ifAllCame.run();
          } else {
            searchLater(window, from);
          }
        });
  }

  private static Map<Long, Bytes> bySlot(WindowRecord window, Map<Integer, Bytes> byIndex) {
    return byIndex.entrySet().stream()
        .collect(toMap(each -> window.firstSlot() + each.getKey(), Map.Entry::getValue));
  }

  private void searchLater(WindowRecord window, int from) {
    steps.later(PAUSE, () -> search(window, from));
  }

  private void passWindow(long window) {
    findings.hasLeavesUpTo(window);
    searching = false;
    steps.soon(this::beginIfNeeded);
  }
}
