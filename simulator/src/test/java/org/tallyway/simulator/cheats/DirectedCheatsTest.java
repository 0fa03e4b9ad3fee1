package org.tallyway.simulator.cheats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.board.serve.LoneBoard;
import org.tallyway.client.board.WindowItem;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.testkit.SimulatedClock;

/** Cheats that the mixes of a {@link CheatRun} are too small to reach, under the real rules. */
class DirectedCheatsTest {
  /** More than one task of the watch's loop counts in, and than it demands at once. */
  private static final int PAID_GAPS = 300;

  private final SimulatedClock clock = new SimulatedClock();
  private final Chain chain = new Chain(1, CheatRun.TIMING).upgrade();
  private final LoneBoard board = new LoneBoard(chain, clock.newLoop());
  private final Books books = new Books(chain);
  private final Defence defence = new Defence(chain, board, books, new Journal(clock, _ -> {}));
  private final Auditor auditor = new Auditor(clock, chain.cast, board, books, 1);
  private final Outsizes outsizes =
      new Outsizes(
          books, new Dice(new SplittableRandom(1)), new Journal(clock, _ -> {}), List.of());
  private final Hash own = newAccount();
  private final Hash victim = newAccount();
  private boolean cutsPower;
  private int seconds;

  DirectedCheatsTest() {
    seal(() -> Stream.of(own, victim).forEach(this::decide));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyNumberOfPaidGapsIsConcededThoughEveryAnswerIsLate(boolean withPowerCuts) {
    payForGaps();
    long first = books.openWindow();
    cutsPower = withPowerCuts;

    workUntil(() -> vouchesFrom(first));

    assertThat(chain.status().bond()).isPositive();
    assertThat(vouchesFrom(first)).isTrue();
    assertThat(convictions().filter(its -> its.forfeited() == 0))
        .hasSizeGreaterThanOrEqualTo(PAID_GAPS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneUnpaidGapAmongThemCostsTheBondAndIsNeverVouchedFor(boolean firstWindowComesLate) {
    payForGaps();
    long first = books.openWindow();
    books.falseCounts.put(new Hash(-1, 0, 0, 0), 1L);
    if (firstWindowComesLate) {
      sealLate(() -> {});
    }

    workUntil(() -> covers(first));

    assertLostTo(Offence.MISSED_DEMAND);
    assertThat(covers(first)).isFalse();
  }

  /**
   * The bond before had these gaps conceded, so nothing seems wrong while the window is late. No
   * later seal's counts show them, since each account has had its next entry.
   */
  @Test
  void aFirstWindowThatIsComplainedOfIsConcededToo() {
    List<Leaf> paid = payForGaps();
    long before = books.openWindow();
    workUntil(() -> vouchesFrom(before));
    seal(books::putMalformed);
    postBond();
    long first = books.openWindow();
    sealLate(() -> paid.forEach(leaf -> decide(leaf.tag())));

    workUntil(() -> vouchesFrom(first));

    assertThat(chain.status().bond()).isPositive();
    assertThat(vouchesFrom(first)).isTrue();
  }

  @Test
  void aConcededOrdinalThatIsGivenToANewEntryCostsTheBond() {
    Leaf paid = payForGaps().getFirst();
    long first = books.openWindow();
    workUntil(() -> vouchesFrom(first));
    pass(30);

    seal(() -> books.put(paid.tag(), paid.ordinal()));
    workUntil(() -> false);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  /**
   * The operator shows the leaf of an entry that the watch has demanded, so the miss is charged to
   * the standing bond and forfeits nothing. It then leaves another account's entry out of a count.
   * A watch that has restarted has no lower count to file the demand again with.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFreeMissOnTheStandingBondEndsNoLaterSearch(boolean restartsFirst) {
    withholdUncounted(List.of(own));
    if (restartsFirst) {
      auditor.cutPower();
    }
    postBond();
    defence.whenAsked = Defence.WhenAsked.SHOWS_THE_LEAF;
    long bond = chain.status().bondNumber();
    BooleanSupplier missedForFree =
        () -> convictions().anyMatch(its -> its.charge().bond() == bond && its.forfeited() == 0);
    workUntil(missedForFree);
    assertThat(missedForFree.getAsBoolean()).isTrue();
    seal(() -> decide(own));
    long next = books.openWindow();
    workUntil(() -> vouchesFrom(next) && chain.status().openDemands() == 0);
    assertThat(chain.status().bond()).isPositive();
    assertThat(vouchesFrom(next)).isTrue();

    seal(() -> books.falseCounts.put(victim, decide(victim).ordinal() - 1));
    // Only the search convicts this soon. It may first rest for 30 s.
    pass(60);

    assertLostTo(Offence.COUNT_TOO_LOW);
  }

  @Test
  void aServedLeafAboveACountIsFoundBehindAnyNumberOfOtherReuses() {
    seal(() -> books.withhold(decide(own)));
    workUntil(() -> false);
    postBond();
    long first = books.openWindow();
    workUntil(() -> vouchesFrom(first));
    seal(
        () -> {
          IntStream.range(0, 4100).forEach(_ -> books.put(own, 1));
          books.put(own, 2);
        });
    workUntil(() -> false);
    postBond();

    books.falseCounts.put(own, 1L);
    workUntil(() -> false);

    assertLostTo(Offence.COUNT_TOO_LOW);
  }

  @Test
  void aServedLeafAboveACountIsFoundBelowALongRunOfLostEntries() {
    seal(() -> IntStream.range(0, 300).forEach(_ -> books.withhold(decide(own))));
    workUntil(() -> false);
    postBond();
    long first = books.openWindow();
    workUntil(() -> vouchesFrom(first));
    seal(books::putMalformed);
    postBond();

    books.falseCounts.put(own, 0L);
    workUntil(() -> false);

    assertLostTo(Offence.COUNT_TOO_LOW);
  }

  /** The account has no entry that the watch holds in a chain, or only a lower one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWithheldOrdinalIsTakenBackForNothingOnlyOnce(boolean hasAnEntryBefore) {
    Leaf withheld = withholdEntriesOf(hasAnEntryBefore ? own : newAccount(), 1);
    seal(() -> books.put(withheld.tag(), withheld.ordinal()));
    pass(60);
    assertThat(chain.status().bond()).isPositive();
    seal(books::putMalformed);
    postBond();

    seal(() -> books.put(withheld.tag(), withheld.ordinal()));
    pass(60);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstWindowThatTakesBackManyOrdinalsAndOneOfThemTwiceCostsTheBond(boolean withPowerCuts) {
    Leaf last = withholdEntriesOf(newAccount(), PAID_GAPS);
    cutsPower = withPowerCuts;

    seal(
        () -> {
          LongStream.rangeClosed(1, last.ordinal()).forEach(each -> books.put(last.tag(), each));
          books.put(last.tag(), 7);
        });
    pass(60);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  /**
   * Loses a bond for them, lets the watch learn their ordinals under another, and posts a third.
   */
  private Leaf withholdEntriesOf(Hash tag, int count) {
    seal(() -> IntStream.range(0, count).forEach(_ -> books.withhold(decide(tag))));
    workUntil(() -> false);
    postBond();
    long first = books.openWindow();
    workUntil(() -> vouchesFrom(first));
    seal(books::putMalformed);
    postBond();
    return books.leavesOf(tag).toList().getLast();
  }

  @Test
  void aFullBucketIsVouchedForAndOneMoreAccountInItCostsTheBond() {
    long full = books.openWindow();
    seal(() -> outsizes.commit(Outsizes.Kind.FILL_A_BUCKET, victim));
    seal(() -> decide(victim));
    auditor.restart();
    pass(30);
    assertThat(vouchesFrom(full)).isTrue();

    long crowded = books.openWindow();
    seal(() -> outsizes.commit(Outsizes.Kind.CROWD_A_BUCKET, victim));
    workUntil(() -> false);

    assertLostTo(Offence.MISSED_DEMAND);
    assertThat(covers(crowded)).isFalse();
  }

  @Test
  void aCrowdedAccountIsNeverVouchedForAgainAndOnlyANewOneCostsTheNextBond() {
    seal(() -> outsizes.commit(Outsizes.Kind.CROWD_A_BUCKET, victim));
    workUntil(() -> false);
    postBond();
    long taken = books.openWindow();
    seal(() -> decide(victim));
    seal(() -> decide(own));
    workUntil(() -> false);

    assertThat(chain.status().bond()).isPositive();
    assertThat(covers(taken)).isFalse();
    assertThat(vouchesFrom(taken + 1)).isTrue();

    seal(() -> outsizes.commit(Outsizes.Kind.CROWD_A_BUCKET, victim));
    workUntil(() -> false);
    assertLostTo(Offence.MISSED_DEMAND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRootThatHidesACrowdIsTooLow(boolean underTheNextBond) {
    seal(() -> outsizes.commit(Outsizes.Kind.CROWD_A_BUCKET_UNCOUNTED, victim));
    if (underTheNextBond) {
      workUntil(() -> false);
      postBond();
    }
    workUntil(() -> false);

    assertLostTo(Offence.COUNT_TOO_LOW);
  }

  /** The mirror's own bucket is only full. */
  @Test
  void aBucketThatAConcededAccountCrowdsCostsTheBond() {
    var paid = new Hash(victim.w0(), 1, 2, 3);
    defence.show(withholdUncounted(List.of(paid)).getFirst().slot());
    pass(5);
    postBond();
    long first = books.openWindow();
    workUntil(() -> vouchesFrom(first));
    assertThat(vouchesFrom(first)).isTrue();

    long crowded = books.openWindow();
    seal(() -> outsizes.commit(Outsizes.Kind.CROWD_A_BUCKET, victim));
    workUntil(() -> false);

    assertLostTo(Offence.MISSED_DEMAND);
    assertThat(covers(crowded)).isFalse();
  }

  @Test
  void reusesThatACrowdKeepsFromProofScreenNoOther() {
    var hidden = new Hash(own.w0(), 1, 2, 3);
    withholdEntriesOf(hidden, 1);
    seal(() -> outsizes.commit(Outsizes.Kind.CROWD_A_BUCKET, hidden));
    workUntil(() -> false);
    postBond();
    seal(() -> {});
    seal(() -> IntStream.range(0, 300).forEach(_ -> books.put(hidden, 1)));
    seal(() -> books.put(victim, 1));
    pass(60);

    assertLostTo(Offence.ORDINAL_MISUSE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartBesideAWithheldPageLeavesNoCaseAndLosesNoProof(boolean reuses) {
    var skips = new ArrayList<Leaf>();
    seal(
        () -> {
          outsizes.commit(Outsizes.Kind.SKIPS_BEFORE_A_WITHHELD_PAGE, victim);
          books.leavesIn(books.openWindow()).limit(1).forEach(skips::add);
          books.falseCounts.put(books.leavesIn(books.openWindow()).toList().getLast().tag(), 0L);
        });
    workUntil(() -> false);
    auditor.restart();
    passTheLoss();
    postBond();
    assertThat(auditor.windowsOfCases()).isEmpty();

    seal(() -> books.put(reuses ? skips.getFirst().tag() : victim, reuses ? 2 : 3));
    pass(60);

    assertLostTo(reuses ? Offence.ORDINAL_MISUSE : Offence.MISSED_DEMAND);
  }

  /** Each of these skips takes twelve deadlines to prove paid for, and they fill every place. */
  @Test
  void longSkipsThatArePaidForMakeWayForOneThatIsNot() {
    List<Hash> accounts = Stream.generate(this::newAccount).limit(256).toList();
    reserve();
    List<Leaf> kept =
        accounts.stream().flatMap(tag -> Stream.generate(() -> decide(tag)).limit(12)).toList();
    kept.forEach(books::withhold);
    accounts.forEach(tag -> books.falseCounts.put(tag, 0L));
    close();
    seal(books.falseCounts::clear);
    passTheLoss();
    kept.forEach(leaf -> defence.show(leaf.slot()));
    pass(30);
    postBond();

    seal(
        () -> {
          accounts.forEach(this::decide);
          books.put(victim, 3);
        });
    long skipped = books.highest(victim) - 1;
    pass(5 * 20);

    assertThat(chain.status().bond()).isZero();
    assertThat(convictions().filter(its -> its.forfeited() > 0).toList().getLast().facts().demand())
        .hasValueSatisfying(
            open ->
                assertThat(open.demand())
                    .isInstanceOfSatisfying(
                        Demand.NthEntry.class,
                        asked -> assertThat(asked.ordinal()).isEqualTo(skipped)));
  }

  /** No demand can name the false seal any more, which is a limit in docs/limits.md. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void aWrongRootThatWasPutRightWhileTheWatchWasLongDownIsNeverVouchedFor(long error) {
    long wrong = books.openWindow();
    auditor.staysDownDuring(
        () -> {
          seal(() -> books.falseCounts.put(victim, books.highest(victim) + error));
          seal(books.falseCounts::clear);
          workUntil(() -> false);
        });
    long next = books.openWindow();

    workUntil(() -> vouchesFrom(next) || covers(wrong));

    assertThat(vouchesFrom(next)).isTrue();
    assertThat(covers(wrong)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void aWrongCountThatOutlastsTheWatchsLongAbsenceCostsTheBond(long error) {
    auditor.staysDownDuring(
        () -> {
          books.falseCounts.put(victim, books.highest(victim) + error);
          workUntil(() -> false);
        });

    workUntil(() -> false);

    assertLostTo(error < 0 ? Offence.COUNT_TOO_LOW : Offence.MISSED_DEMAND);
  }

  @Test
  void anUnpaidGapBehindALaterEntryCostsTheBondThoughTheWatchWasLongDown() {
    restateAGapWhileTheWatchIsLongDown(1);

    workUntil(() -> false);

    assertLostTo(Offence.MISSED_DEMAND);
  }

  /** Expected to fail: the watch has dropped the counts with which to judge that root again. */
  @Test
  void aPaidGapBehindALaterEntryIsConcededThoughTheWatchWasLongDown() {
    long first = restateAGapWhileTheWatchIsLongDown(0);
    long next = books.openWindow();

    workUntil(() -> vouchesFrom(first));

    assertThat(chain.status().bond()).isPositive();
    assertThat(vouchesFrom(next)).isTrue();
    boolean conceded = vouchesFrom(first);
    assertThatThrownBy(() -> assertThat(conceded).isTrue()).isInstanceOf(AssertionError.class);
  }

  /**
   * Gives the new bond's first window, which also counts so many entries that nobody has paid for.
   * The seals that can still be named show no gap, since each account has had its next entry.
   */
  private long restateAGapWhileTheWatchIsLongDown(int unpaid) {
    defence.show(withholdUncounted(List.of(own)).getFirst().slot());
    pass(5);
    long first = books.openWindow();
    long counted = books.highest(victim) + unpaid;
    auditor.staysDownDuring(
        () -> {
          postBond();
          seal(() -> books.falseCounts.put(victim, counted));
          books.falseCounts.clear();
          seal(
              () -> {
                decide(own);
                books.put(victim, counted + 1);
              });
          workUntil(() -> false);
        });
    return first;
  }

  /** Has one bond pay for many accounts' entries, which the next then counts. */
  private List<Leaf> payForGaps() {
    List<Leaf> kept =
        withholdUncounted(Stream.generate(this::newAccount).limit(PAID_GAPS).toList());
    kept.forEach(leaf -> defence.show(leaf.slot()));
    pass(5);
    postBond();
    defence.answersLate = true;
    return kept;
  }

  /** Only the bond's last seal counts the entries, so the mirror passes them with no count. */
  private List<Leaf> withholdUncounted(List<Hash> accounts) {
    reserve();
    List<Leaf> kept = accounts.stream().map(this::decide).toList();
    kept.forEach(books::withhold);
    kept.forEach(leaf -> books.falseCounts.put(leaf.tag(), leaf.ordinal() - 1));
    close();
    seal(books.falseCounts::clear);
    passTheLoss();
    return kept;
  }

  private void passTheLoss() {
    for (int left = 600; left > 0 && auditedWindows() < books.openWindow(); left--) {
      pass(1);
    }
    assertThat(chain.status().bond()).isZero();
    assertThat(auditedWindows()).isEqualTo(books.openWindow());
  }

  /** Seals a window whose entries take two demands, so that the watch complains of it. */
  private void sealLate(Runnable fillNext) {
    long window = books.openWindow();
    seal(
        () -> {
          for (int i = 0; i <= Demand.Range.MAX_SLOTS; i++) {
            books.slow.add(decide(victim).slot());
          }
        });
    seal(fillNext);
    pass(26);
    assertThat(auditedWindows()).isEqualTo(window);
    assertThat(chain.state().reach(0, CheatRun.TIMING).report().isComplainedOf(window)).isTrue();
    books.slow.clear();
  }

  /** Seals windows while the bond stands, for longer than the first of them can be named. */
  private void workUntil(BooleanSupplier done) {
    long endMs = chain.status().timeMs() + CheatRun.PATIENCE_MS;
    while (chain.status().bond() > 0 && chain.status().timeMs() < endMs && !done.getAsBoolean()) {
      seal(() -> {});
    }
  }

  private void seal(Runnable fill) {
    reserve();
    fill.run();
    close();
  }

  private void reserve() {
    board.offer(
        WriteKind.WINDOWS, new WindowItem.Reserve(chain.cast.reservation(0, books.openWindow())));
    pass(1);
  }

  private void close() {
    var seal = Signed.sign(books.seal(), chain.cast.genesis, chain.cast.signing);
    board.offer(WriteKind.WINDOWS, new WindowItem.Close(seal));
    pass(3);
  }

  private void postBond() {
    board.offer(
        WriteKind.ORDERS,
        chain.cast.order(chain.funds().orders(), new AccountOrder.PostBond(Cast.BOND)));
    pass(2);
    assertThat(chain.status().bond()).isPositive();
  }

  /** A person clears every stop. */
  private void pass(int count) {
    for (int i = 0; i < count; i++) {
      clock.runFor(Duration.ofSeconds(1));
      defence.act();
      auditor.clear();
      if (cutsPower && ++seconds % 33 == 0) {
        auditor.cutPower();
      }
    }
  }

  private Hash newAccount() {
    return Hash.random(chain.cast.random);
  }

  private Leaf decide(Hash tag) {
    return books.put(tag, books.highest(tag) + 1);
  }

  private long auditedWindows() {
    return auditor.vouch().map(vouch -> vouch.window() + 1).orElse(0L);
  }

  private boolean covers(long window) {
    return auditor.vouch().filter(vouch -> vouch.covers(window)).isPresent();
  }

  private boolean vouchesFrom(long first) {
    return first < books.openWindow()
        && LongStream.range(first, books.openWindow()).allMatch(this::covers);
  }

  private Stream<Conviction> convictions() {
    return LongStream.range(0, chain.status().convictions().size())
        .mapToObj(chain.state().convictions()::get);
  }

  private void assertLostTo(Offence offence) {
    assertThat(
            convictions()
                .filter(its -> its.charge().bond() == chain.status().bondNumber())
                .filter(its -> its.forfeited() > 0)
                .map(its -> its.evidence().offence()))
        .containsExactly(offence);
  }
}
