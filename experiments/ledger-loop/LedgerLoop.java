import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import org.tallyway.ledger.rules.Checking;
import org.tallyway.ledger.rules.OpenClaims;
import org.tallyway.ledger.rules.Spending;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.Workers;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.runtime.store.WriteBehind;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Settlement;

/** The real day's work on a shard's rules, on a made-up clock, with each task's processor time. */
public final class LedgerLoop {
  private static final int GATEWAY_LOOPS = 48;
  private static final int IN_FRAME = 275;
  private static final int WARM_UP_MS = 30_000;
  private static final int END_MS = 70_000;

  private record Row(SlotId slot, String bank, long attempt, long claimedMs, long paidMs) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> banks = IntStream.range(0, 14).mapToObj(i -> "bank-" + i).toList();
  private final List<List<Row>> atBanks = new ArrayList<>();
  private final PriorityQueue<List<Row>> holds =
      new PriorityQueue<>(Comparator.comparingLong(rows -> rows.getFirst().claimedMs()));
  private final Map<String, List<Long>> nanos = new TreeMap<>();
  private final ClaimStore store;
  private final OpenClaims open;
  private final Spending spending;
  private final Checking checking;
  private long ms;
  private long index;

  private LedgerLoop() throws Exception {
    var files = RocksKeyValue.open(Files.createTempDirectory("ledger-loop"));
    store = new ClaimStore(new WriteBehind(files, new Workers("store", 1)), this::now);
    open = new OpenClaims(store, this::now);
    spending = new Spending(store, this::now, open, _ -> true);
    checking = new Checking(store);
    IntStream.range(0, GATEWAY_LOOPS).forEach(_ -> atBanks.add(new ArrayList<>()));
  }

  public static void main(String[] arguments) throws Exception {
    new LedgerLoop().run();
  }

  private long now() {
    return ms * 1_000_000;
  }

  private void run() {
    for (ms = 0; ms < END_MS; ms++) {
      if (ms % 5 == 0) {
        frame((int) (ms / 5 % 2));
      }
      while (!holds.isEmpty() && holds.peek().getFirst().claimedMs() <= ms) {
        claim(holds.remove());
      }
      if (ms % 50 < GATEWAY_LOOPS) {
        settle(atBanks.get((int) (ms % 50)));
      }
      if (ms % 150 < GATEWAY_LOOPS) {
        List<SlotId> slots = atBanks.get((int) (ms % 150)).stream().map(Row::slot).toList();
        timed("attend", () -> open.noteAttended(slots));
      }
      if (ms % 100 == 0) {
        timed("facts", () -> store.closeFacts(ms));
        timed("sweep", () -> open.doubts(new DoubtQuery(banks, SlotId.FIRST, 2000)));
      }
      if (ms % 700 == 0) {
        timed("health", open::countOverdue);
      }
      if (ms % 500 == 0 && ms > 4000) {
        check(new Check.Begin((int) (ms / 500 % 2), ms / 1000 - 3));
      }
      if (ms % 4100 == 0) {
        timed("save", store::writeBack);
      }
    }
    long all = 0;
    for (var each : nanos.entrySet()) {
      var times = each.getValue().stream().mapToLong(Long::longValue).summaryStatistics();
      all += times.getSum();
      System.out.printf(
          "%s %.1f (%.1f); ",
          each.getKey(), times.getSum() / 1e3 / (END_MS - WARM_UP_MS), times.getMax() / 1e6);
    }
    System.out.printf("all %.1f ms a second (the longest, ms)%n", all / 1e3 / (END_MS - WARM_UP_MS));
  }

  /** A tenth are holds, which are claimed after their audit. */
  private void frame(int lane) {
    long first = Windows.firstSlot(ms / 1000) + ms % 1000 / 10 * IN_FRAME;
    List<Row> now = new ArrayList<>();
    List<Row> later = new ArrayList<>();
    for (int i = 0; i < IN_FRAME; i++) {
      boolean hold = random.nextInt(10) == 0;
      long claimed = ms + (hold ? 2200 : 0);
      long paid = claimed + 100 + (long) (1000 * Math.exp(0.535 * random.nextGaussian()));
      long attempt = AttemptNumber.draw(1, "reference", random).bits();
      String bank = banks.get(random.nextInt(banks.size()));
      (hold ? later : now).add(new Row(new SlotId(lane, first + i), bank, attempt, claimed, paid));
    }
    claim(now);
    holds.add(later);
  }

  private void claim(List<Row> rows) {
    atBanks.get(random.nextInt(GATEWAY_LOOPS)).addAll(rows);
    List<Bundle> bundles =
        rows.stream()
            .map(
                row ->
                    Bundle.plainClaim(
                        row.slot(), new Hash(row.attempt(), 1, 2, 3), row.bank(), row.attempt()))
            .collect(
                Collectors.groupingBy(each -> each.slot().run(), TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(ofRun -> new Bundle(ofRun, new byte[100 * ofRun.size()]))
            .toList();
    timed("claim", () -> spending.present(bundles));
    store.applied(++index);
  }

  private void settle(List<Row> rows) {
    List<Settlement> all = new ArrayList<>();
    rows.stream()
        .filter(row -> row.paidMs() <= ms)
        .sorted(Comparator.comparingLong(Row::paidMs))
        .forEach(
            row -> {
              all.add(new Settlement(row.slot(), row.attempt(), Settlement.Ending.EXECUTED));
              if (row.paidMs() - row.claimedMs() > 1000) {
                long shared = new AttemptNumber(row.attempt()).shared().bits();
                all.add(new Settlement(row.slot(), shared, Settlement.Ending.EXECUTED));
              }
            });
    rows.removeIf(row -> row.paidMs() <= ms);
    if (Boolean.getBoolean("sorted")) {
      all.sort(Comparator.comparing(Settlement::slot));
    }
    timed("settle", () -> spending.settle(new Settlements(all, List.of())));
    store.applied(++index);
  }

  private void check(Check.Begin begin) {
    checking.begin(begin);
    while (!store.unchecked(begin.lane(), store.begunRuns(begin.lane())).isEmpty()) {
      timed(
          "check",
          () ->
              checking.finish(
                  new Check.Finish(begin.lane(), checking.nextPage(begin).endRun(), List.of())));
    }
  }

  private void timed(String what, Runnable task) {
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    task.run();
    long took = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
    if (ms >= WARM_UP_MS) {
      nanos.computeIfAbsent(what, _ -> new ArrayList<>()).add(took);
    }
  }
}
