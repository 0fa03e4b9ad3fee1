package org.tallyway.cli.board;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.board.Cast;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.demand.Overdue;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Vouch;

/** Seeded outages on the board's real rules, with a spare order that follows its real rule. */
class SpareRuleTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final int ALL_CONDITIONS = -1;

  /** What may come with a stall. */
  enum Harm {
    /** No watch can vouch. One demands the window at some time, and again every 2 s. */
    LOST_WINDOW,
    /** The same, and one of the two watches vouches all the same. */
    LYING_WATCH,
    /** The same, and the honest watch is down. */
    LONE_LYING_WATCH,
    /** The watches that hold a window vouch and vanish. Its demand is open before the forfeit. */
    OLD_DEMAND,
    /** The lane reaches the board only in odd moments for a while longer. */
    STARVED,
    /** Somebody signs two receipts for one slot under each bond. */
    STOLEN_KEY
  }

  @Test
  void aPlainStallCostsOneBondAndTheSpareFollowsTheSealAtOnce() throws InterruptedException {
    for (int seed = 1; seed <= 10; seed++) {
      Outage outage = new Outage(seed, Set.of(), ALL_CONDITIONS).run();
      assertThat(outage.bondsLost()).isOne();
      assertThat(outage.chain.status().bond()).isEqualTo(Cast.BOND);
      assertThat(outage.postedAt - outage.wakesAt).isBetween(0, 3);
    }
  }

  @Test
  void noMixOfHarmsCostsASecondBond() throws InterruptedException {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var fate = new SplittableRandom(seed);
      Set<Harm> harms = EnumSet.allOf(Harm.class);
      harms.removeIf(_ -> fate.nextInt(3) > 0);
      assertThat(new Outage(seed, harms, ALL_CONDITIONS).run().bondsLost())
          .as("seed %d, %s", seed, harms)
          .isOne();
    }
  }

  /** The board itself refuses a bond beside an open window, so that condition has no row. */
  @ParameterizedTest
  @CsvSource({
    "0, STOLEN_KEY",
    "2, STARVED",
    "3, LOST_WINDOW",
    "3, LYING_WATCH",
    "3, LONE_LYING_WATCH",
    "4, OLD_DEMAND"
  })
  void eachConditionSavesABond(int leftOut, Harm harm) throws InterruptedException {
    var without = new ArrayList<Long>();
    for (int seed = 1; seed <= 5; seed++) {
      assertThat(new Outage(seed, Set.of(harm), ALL_CONDITIONS).run().bondsLost()).isOne();
      without.add(new Outage(seed, Set.of(harm), leftOut).run().bondsLost());
    }
    assertThat(without).contains(2L);
  }

  /** Counts in steps of about half a second. */
  private static final class Outage implements SpareRule.View {
    private static final Timing TIMING = new Timing(3_000, 1_500, 15_000, 10, 15_000);
    private static final int STALLS_AT = 4;

    final Chain chain;
    final int wakesAt;
    int postedAt = Integer.MAX_VALUE;
    private final Set<Harm> harms;
    private final List<BondWait.Condition> conditions = new ArrayList<>();
    private final SpareOrder spare;
    private final Filing ofFirstWindow;
    private final int demandedFrom;
    private final int recoversAt;
    private int step;
    private boolean leftToAPerson;
    private long forgedUnder;
    private long vouched;

    Outage(long seed, Set<Harm> harms, int leftOut) {
      this.harms = harms;
      var fate = new SplittableRandom(seed);
      chain = new Chain(seed, TIMING).upgrade().pledgeBoth(0);
      chain.sealedWindow(1);
      spare = SpareOrder.sign(Cast.BOND, certified(chain.funds()), cast().genesis, cast().account);
      conditions.addAll(new SpareRule(spare, this).conditions());
      conditions.add(new OlderDemands(board(), TIMING, this::status));
      if (leftOut != ALL_CONDITIONS) {
        conditions.remove(leftOut);
      }
      ofFirstWindow = cast().byUnion(new Demand.Range(0, 0, 1));
      wakesAt = STALLS_AT + fate.nextInt(10, 25);
      recoversAt = wakesAt + (harms.contains(Harm.STARVED) ? fate.nextInt(12, 30) : 0);
      demandedFrom =
          harms.contains(Harm.OLD_DEMAND)
              ? fate.nextInt(STALLS_AT)
              : lacksAWindow() ? fate.nextInt(wakesAt + 15) : Integer.MAX_VALUE;
    }

    Outage run() throws InterruptedException {
      for (step = 0; step < 100; step++) {
        chain.idle(1, 400);
        watch();
        log();
        standBy();
      }
      return this;
    }

    long bondsLost() {
      return chain.convictions().stream().filter(each -> each.forfeited() > 0).count();
    }

    private void log() {
      boolean seals = step < STALLS_AT || step == wakesAt || step >= recoversAt;
      if (seals) {
        open().forEach(window -> chain.seal(cast().emptySeal(0, window.window())));
      }
      if ((seals || step > wakesAt) && open().isEmpty() && status().bond() > 0) {
        ReservedWindow window = chain.reserve();
        if (harms.contains(Harm.STOLEN_KEY) && step >= STALLS_AT - 1) {
          forge(window);
        }
      }
    }

    private void forge(ReservedWindow window) {
      if (forgedUnder < status().bondNumber()) {
        forgedUnder = status().bondNumber();
        chain.report(
            new Evidence.DoubleReceipt(
                cast().fill(window, 1).receipt(0), cast().fill(window, 1).receipt(0)));
      }
    }

    private void watch() {
      vouched = status().lane(0).sealedWindows();
      open().stream()
          .filter(window -> status().timeMs() > window.deadlineMs())
          .forEach(window -> chain.report(new Evidence.MissedSeal(0, window.window())));
      Overdue.demands(certified(page())).forEach(chain::report);
      if (step >= demandedFrom && (step - demandedFrom) % 4 == 0) {
        chain.send(WriteKind.DEMANDS, ofFirstWindow);
      }
    }

    private void standBy() throws InterruptedException {
      if (leftToAPerson || postedAt < step || status().bond() > 0) {
        return;
      }
      try {
        if (BondWait.firstObstacle(conditions).isEmpty()
            && chain.send(WriteKind.ORDERS, spare.signed()).isEmpty()) {
          postedAt = step;
        }
      } catch (Failure declined) {
        leftToAPerson = true;
      }
    }

    private boolean lacksAWindow() {
      return harms.contains(Harm.LOST_WINDOW)
          || harms.contains(Harm.LYING_WATCH)
          || harms.contains(Harm.LONE_LYING_WATCH);
    }

    @Override
    public Status status() {
      return chain.status();
    }

    @Override
    public List<Conviction> convictionsFrom(long first) {
      return chain.convictions().stream().skip(first).toList();
    }

    @Override
    public int watches() {
      return 2;
    }

    @Override
    public List<List<Vouch>> vouches() {
      List<Vouch> all = List.of(new Vouch(0, vouched - 1, Hash.ZERO, Hash.ZERO, List.of()));
      List<Vouch> honest = lacksAWindow() ? List.of() : all;
      if (harms.contains(Harm.LONE_LYING_WATCH)) {
        return List.of(all);
      }
      return List.of(honest, harms.contains(Harm.LYING_WATCH) ? all : honest);
    }

    @Override
    public boolean isSound(int lane) {
      return step < STALLS_AT || step >= recoversAt;
    }

    private List<ReservedWindow> open() {
      return status().lane(0).open();
    }

    private Cast cast() {
      return chain.cast;
    }

    private BoardApi board() {
      return (BoardApi)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {BoardApi.class},
              (_, method, _) ->
                  completedFuture(
                      switch (method.getName()) {
                        case "askAll" -> Collections.nCopies(7, page());
                        case "openDemands" -> certified(page());
                        case "report" -> certified(List.of());
                        default -> throw new UnsupportedOperationException(method.getName());
                      }));
    }

    private OpenDemands page() {
      return chain.store.openDemands(0, BoardApi.MAX_ITEMS, status());
    }

    private <T> Certified<T> certified(T value) {
      return new Certified<>(new Certificate(status(), List.of()), value);
    }
  }
}
