package org.tallyway.sandbox.scale.preload;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.runtime.Halt;

/**
 * Writes a history's leaves into an archive. Each window has its own few thousand subjects, because
 * a window of a million different ones takes eight times as long. Their tags are neighbours, so
 * that each bucket of the counts is written once, and not once for each of its accounts.
 */
final class WindowFiller {
  private record Sampled(int account, Hash tag, Body body) {}

  private final History history;
  private final Accounts accounts;
  private final Archive archive;
  private final int[] counts;

  /** Each subject's number, below its tag's first bits, in rising order. */
  private final long[] byTag;

  WindowFiller(History history, Accounts accounts, Archive archive) {
    this.history = history;
    this.accounts = accounts;
    this.archive = archive;
    counts = new int[history.ordinaryAccount() + 1];
    byTag = new long[history.subjects()];
    Arrays.parallelSetAll(
        byTag, i -> (long) CountsTree.bucketOf(accounts.passbook(i).tag()) << Integer.SIZE | i);
    Arrays.parallelSort(byTag);
  }

  /** Fills the open window as the nth that is not void. */
  void fill(int nth) {
    int subjects = Math.ceilDiv(history.subjects(), history.usedWindows());
    int[] own =
        IntStream.range(0, subjects)
            .map(i -> (int) byTag[(nth * subjects + i) % history.subjects()])
            .toArray();
    Hash[] tags =
        Arrays.stream(own)
            .parallel()
            .mapToObj(i -> accounts.passbook(i).tag())
            .toArray(Hash[]::new);
    archive.ordinals().fetch(Arrays.asList(tags), Runnable::run).join();
    int firstSampled = nth * history.sampledPerWindow();
    var random = new SplittableRandom(nth);
    long firstSlot = archive.nextSlot();
    int hashed = 0;
    List<Sampled> sample =
        IntStream.range(firstSampled, firstSampled + history.sampledPerWindow())
            .parallel()
            .mapToObj(i -> sampled(i, history.accountOfSampled(i, own[i % subjects])))
            .toList();
    for (int i = 0; i <= sample.size(); i++) {
      long end =
          i < sample.size() ? history.sampledSlot(firstSampled + i) : firstSlot + history.used();
      for (long slot = archive.nextSlot(); slot < end; slot++) {
        int at = hashed++ % subjects;
        archive.appendHashOnly(new Leaf(slot, tags[at], ++counts[own[at]], Hash.random(random)));
      }
      if (i < sample.size()) {
        keep(sample.get(i), end);
      }
    }
  }

  private Sampled sampled(int nth, int account) {
    Passbook passbook = accounts.passbook(account);
    Body body = passbook.encrypt(accounts.payment("preloaded-" + nth, account)).published();
    return new Sampled(account, passbook.tag(), body);
  }

  private void keep(Sampled entry, long slot) {
    var leaf = new Leaf(slot, entry.tag(), ++counts[entry.account()], entry.body().commitment());
    Halt.check(
        archive.append(List.of(RawEntry.of(new Entry(leaf, entry.body())))).isEmpty(),
        "a preloaded entry carries its tag's next ordinal");
  }
}
