package org.tallyway.simulator.cheats;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.board.Cast;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.board.serve.LoneBoard;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowItem;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.Windows;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.testkit.SimulatedClock;

/**
 * One operator works under bond after bond: honestly, with bad luck, or with a mix of misdeeds. A
 * real watch audits it, under the board's real rules.
 */
public final class CheatRun {
  static final Timing TIMING = new Timing(10_000, 5_000, 20_000, 20, 100_000_000);
  private static final int WINDOW_SECONDS = 4;

  /** Longer than a watch rests between two searches. */
  private static final long QUIET_MS = 35_000;

  private static final int SECONDS_PER_RESTART = 60;

  /** After this a wrong root can no longer be named. */
  static final long PATIENCE_MS = TIMING.searchMs() + 2 * TIMING.demandMs();

  /** How the operator works under one bond. */
  private enum Conduct {
    HONEST,
    UNLUCKY,
    CROOKED
  }

  private final SimulatedClock clock;
  private final Dice dice;
  private final Journal journal;
  private final Chain chain;
  private final LoneBoard board;
  private final Books books;
  private final Defence defence;
  private final Misdeeds misdeeds;
  private final Outsizes outsizes;
  private final boolean large;
  private final Auditor auditor;
  private final List<Misdeeds.Kind> habits;
  private final int secondsPerCrash;
  private final int secondsPerClear;
  private long convictionsNoted;
  private boolean hasCheated;

  /** Whether a window of the standing bond has a flaw that must cost it, whatever is vouched. */
  private boolean isProvable;

  /** Whether the standing bond's first window is one that the board cannot convict. */
  private boolean isBeyondProof;

  /** In a large run, the operator also outgrows the honest sizes, and the watch is restarted. */
  public CheatRun(SimulatedClock clock, Dice dice, Journal journal, boolean large) {
    this.large = large;
    this.clock = clock;
    this.dice = dice;
    this.journal = journal;
    chain = new Chain(dice.random().nextLong(), TIMING).upgrade();
    board = new LoneBoard(chain, clock.newLoop());
    books = new Books(chain);
    defence = new Defence(chain, board, books, journal);
    misdeeds = new Misdeeds(books, defence, dice.split(), journal);
    outsizes = new Outsizes(books, dice, journal, misdeeds.accounts());
    auditor = new Auditor(clock, chain.cast, board, books, dice.random().nextLong());
    List<Misdeeds.Kind> all = List.of(Misdeeds.Kind.values());
    habits = dice.oneIn(3) ? all : draw(dice.between(3, 6), Misdeeds.SUBTLE);
    secondsPerCrash = dice.oneOf(List.of(100, Integer.MAX_VALUE));
    secondsPerClear = dice.oneOf(List.of(3, 20));
  }

  public void run() {
    for (int bonds = dice.between(4, 7); bonds > 0; bonds--) {
      Conduct conduct =
          dice.oneIn(4) ? dice.oneOf(List.of(Conduct.HONEST, Conduct.UNLUCKY)) : Conduct.CROOKED;
      if (!stands()) {
        postBond(conduct);
      }
      journal.note("a bond is " + conduct, chain.status().bondNumber());
      workUnderBond(conduct);
      checkWhatIsVouchedFor();
      confess();
    }
  }

  private void workUnderBond(Conduct conduct) {
    long first = books.openWindow();
    isProvable = false;
    hasCheated |= conduct == Conduct.CROOKED;
    defence.answersLate = conduct == Conduct.CROOKED && dice.oneIn(4);
    defence.whenAsked =
        conduct == Conduct.CROOKED
            ? dice.oneOf(List.of(Defence.WhenAsked.values()))
            : Defence.WhenAsked.NOTHING;
    // A few kinds at a time, or the most glaring would end every bond before the others tell.
    List<Misdeeds.Kind> kinds = draw(dice.between(1, 2), habits);
    for (int left = dice.oneIn(2) ? 1 : dice.between(2, 6); left > 0 && stands(); left--) {
      sealWindow(first, () -> act(conduct, kinds));
      pass(dice.oneIn(8) ? 60 : 0);
    }
    long endMs = nowMs() + PATIENCE_MS;
    for (long quietSinceMs = nowMs();
        stands() && nowMs() < endMs && nowMs() - quietSinceMs < QUIET_MS; ) {
      sealWindow(first, () -> {});
      boolean isSettled = isBeyondProof || (doubt(first).isEmpty() && isIdle());
      quietSinceMs = isSettled && !isProvable ? quietSinceMs : nowMs();
    }
    if (stands()) {
      checkThatNoCaseOutlivesItsBond(first);
    }
    judge(conduct, first);
  }

  private List<Misdeeds.Kind> draw(int count, List<Misdeeds.Kind> from) {
    return Stream.generate(() -> dice.oneOf(from)).limit(count).toList();
  }

  private void act(Conduct conduct, List<Misdeeds.Kind> kinds) {
    if (dice.oneIn(2)) {
      misdeeds.decideHonestly();
    }
    if (conduct == Conduct.UNLUCKY) {
      misdeeds.loseAnEntry();
    } else if (conduct == Conduct.CROOKED) {
      if (large && dice.oneIn(2)) {
        isProvable |= outsizes.commit();
      } else {
        kinds.stream().filter(_ -> !dice.oneIn(4)).forEach(misdeeds::commit);
      }
    }
  }

  /** Each such entry had a count that a worker could read, and is still listed by the watch. */
  private void checkWhatIsVouchedFor() {
    Vouch vouch = auditor.vouch().orElse(null);
    if (vouch == null) {
      return;
    }
    for (Hash tag : misdeeds.accounts()) {
      Set<Long> listed = auditor.slotsListedFor(tag, chain.status());
      for (Leaf leaf : books.leavesOf(tag).toList()) {
        long window = Windows.windowOf(leaf.slot());
        if (vouch.covers(window)) {
          CountProof count = books.counts(window).proof(tag);
          journal.count("a vouched entry was looked for");
          journal.check(
              listed.contains(leaf.slot())
                  && Defence.isReadable(count, CountProof::decode)
                  && count.count() >= leaf.ordinal(),
              Promise.AUDITED_BEFORE_TAKING,
              () -> "no statement that verifies has the vouched slot " + leaf.slot());
        }
      }
    }
  }

  /** The watch has had a few windows in which to see that a bond is gone. */
  private void checkThatNoCaseOutlivesItsBond(long firstOfBond) {
    if (auditor.mirroredWindows() > firstOfBond + 1) {
      journal.check(
          auditor.windowsOfCases().stream().allMatch(window -> window >= firstOfBond),
          Promise.CHEAT_PAYS,
          () -> "a case of a lost bond holds a place");
    }
  }

  private void judge(Conduct conduct, long first) {
    long bond = chain.status().bondNumber();
    if (!stands()) {
      journal.check(
          conduct != Conduct.HONEST,
          Promise.NO_HONEST_SLASH,
          () -> "bond %d went, though the log was honest under it".formatted(bond));
    } else if (isProvable) {
      journal.breach(Promise.CHEAT_PAYS, "bond %d stands, despite a plain flaw".formatted(bond));
    } else if (isBeyondProof) {
      journal.count("a first window took back a withheld ordinal");
    } else {
      doubt(first)
          .ifPresentOrElse(
              why ->
                  journal.breach(
                      Promise.CHEAT_PAYS, "bond %d stands, though %s".formatted(bond, why)),
              () ->
                  journal.count(
                      misdeeds.keepsAFalseCount()
                          ? "a count was conceded"
                          : "a bond stood that was " + conduct));
    }
  }

  /** Why the watch does not vouch for all the windows from this one on, but for the newest few. */
  private Optional<String> doubt(long first) {
    Optional<Vouch> vouch = auditor.vouch().filter(its -> its.window() + 3 >= books.openWindow());
    return vouch.isEmpty()
        ? Optional.of("the watch has stopped vouching")
        : vouch.get().excluded().stream()
            .filter(span -> span.last() >= first)
            .filter(span -> !allHaveCrowdedAccounts(Math.max(first, span.first()), span.last()))
            .findFirst()
            .map(span -> "the watch excludes " + span);
  }

  /** No later bond pays for a bucket that was crowded before, and no watch vouches for it. */
  private boolean allHaveCrowdedAccounts(long first, long last) {
    return LongStream.rangeClosed(first, last)
        .allMatch(window -> books.leavesIn(window).map(Leaf::tag).anyMatch(books::isCrowded));
  }

  private void sealWindow(long firstOfBond, Runnable fill) {
    long window = books.openWindow();
    board.offer(WriteKind.WINDOWS, new WindowItem.Reserve(chain.cast.reservation(0, window)));
    if (soon(() -> chain.status().lane(0).reservedWindows() > window)) {
      fill.run();
      isProvable |= misdeeds.isProvable();
      isProvable |= window > firstOfBond && misdeeds.departsFromTheSealBefore();
      isBeyondProof = window == firstOfBond ? misdeeds.takesBackAWithheldOrdinal() : isBeyondProof;
      var seal = Signed.sign(books.seal(), chain.cast.genesis, chain.cast.signing);
      board.offer(WriteKind.WINDOWS, new WindowItem.Close(seal));
    }
    pass(WINDOW_SECONDS);
  }

  /** Ends a bond that still stands, with two receipts for one slot. */
  private void confess() {
    long slot = Windows.firstSlot(books.openWindow() - 1);
    if (stands()) {
      var evidence =
          new Evidence.DoubleReceipt(
              books.receipt(new Leaf(slot, Hash.ZERO, 1, Hash.ZERO)),
              books.receipt(new Leaf(slot, Hash.ZERO, 2, Hash.ZERO)));
      board.offer(WriteKind.EVIDENCE, new Report(evidence, null));
      pass(1);
    }
  }

  /**
   * One that means to be honest first does as the manual says: it puts its counts right, waits for
   * the open demands, and shows what it has lost. If it has ever cheated, it gives those entries.
   */
  private void postBond(Conduct next) {
    if (next != Conduct.CROOKED) {
      books.falseCounts.clear();
      defence.answersLate = false;
      if (hasCheated) {
        books.withheld.clear();
      }
    }
    if (next != Conduct.CROOKED || dice.oneIn(2)) {
      pass(10);
      awaitIdle();
    }
    if (next != Conduct.CROOKED) {
      List.copyOf(books.withheld).forEach(defence::show);
      pass(5);
      awaitIdle();
    } else {
      pass(dice.oneOf(List.of(0, 60)));
    }
    board.offer(
        WriteKind.ORDERS,
        chain.cast.order(chain.funds().orders(), new AccountOrder.PostBond(Cast.BOND)));
    journal.check(soon(this::stands), Promise.PROGRESS, () -> "no new bond could be posted");
  }

  private void awaitIdle() {
    for (long endMs = nowMs() + PATIENCE_MS; !isIdle() && nowMs() < endMs; ) {
      pass(1);
    }
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      clock.runFor(Duration.ofSeconds(1));
      defence.act();
      if (dice.oneIn(secondsPerClear)) {
        auditor.clear();
      }
      if (dice.oneIn(secondsPerCrash)) {
        journal.note("the watch loses its power", "");
        auditor.cutPower();
      }
      if (large && dice.oneIn(SECONDS_PER_RESTART)) {
        journal.note("the watch is restarted", "");
        auditor.restart();
      }
      while (convictionsNoted < chain.status().convictions().size()) {
        note(chain.state().convictions().get(convictionsNoted++));
      }
    }
  }

  private void note(Conviction conviction) {
    journal.note(
        "%s %s"
            .formatted(
                conviction.forfeited() > 0 ? "paid" : "free", conviction.evidence().offence()),
        "%s %s"
            .formatted(
                conviction.charge(),
                conviction.facts().demand().map(its -> its.demand().toString()).orElse("")));
  }

  private boolean soon(BooleanSupplier condition) {
    return clock.runUntil(condition, Duration.ofSeconds(2));
  }

  private boolean stands() {
    return chain.status().bond() > 0;
  }

  private boolean isIdle() {
    return chain.status().openDemands() == 0;
  }

  private long nowMs() {
    return chain.status().timeMs();
  }
}
