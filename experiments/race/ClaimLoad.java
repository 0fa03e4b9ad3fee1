import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.client.ledger.Bundle;
import org.tallyway.client.ledger.LedgerApi;
import org.tallyway.client.ledger.LedgerClient;
import org.tallyway.client.ledger.Presentation;
import org.tallyway.client.ledger.Settlement;
import org.tallyway.client.ledger.Settlement.Ending;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.client.ledger.SlotState;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.gateway.pay.Settler;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;

/**
 * Two gateways that only claim, at random moments, in a throwaway deployment with one shard. A wait
 * runs from when a claim was due until either gateway has the grant.
 */
final class ClaimLoad {
  /** Far from any window that the log or the watches will reach. */
  private static final long FIRST_SLOT = Windows.firstSlot(1_000_000);

  private static final int RATE = 6000;
  private static final int MAX_TIMED = 2_000_000;
  private static final int BULK = 128;
  private static final int BULK_CALLS_IN_FLIGHT = 64;
  private static final int RECEIPT_BYTES = 230;
  private static final int PACKED_RECEIPT_BYTES = 84;
  private static final Duration RIVAL_PAUSE = Duration.ofMillis(10);

  private final long[] due = new long[MAX_TIMED];
  private final long[] waited = new long[MAX_TIMED];
  private final AtomicIntegerArray grants = new AtomicIntegerArray(MAX_TIMED);
  private final SplittableRandom arrivals = new SplittableRandom(1);
  private final List<Runnable> reports = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private int timed;

  void main(String[] args) throws InterruptedException {
    var party = PartyDirectory.within(Path.of(args[0]), "payments");
    for (String name : List.of("gateway-0", "gateway-1")) {
      gateways.add(new Gateway(new NodeContext(NodeConfig.load(party, name))));
    }
    phase("warm-up", 25, 3 * RATE, 0.05);
    phase("steady", 45, RATE, 0);
    phase("raced", 56, RATE, 0.1);
    phase("frozen", 68, RATE, 0.1);
    phase("killed and emptied", 83, RATE, 0.1);
    phase("killed", 100, RATE, 0.1);
    Thread.sleep(Duration.ofSeconds(2));
    reports.forEach(Runnable::run);

    var again = new LongAdder();
    bulk(0, timed / BULK * BULK, Long.MAX_VALUE, again::add);
    IO.println("granted when all were claimed again: " + again);
    var most = new LongAdder();
    long started = System.nanoTime();
    bulk(2L * Windows.SIZE, Integer.MAX_VALUE, uptimeMillis() + 10_000, most::add);
    IO.println("most: %.0f a second".formatted(most.sum() * 1e9 / (System.nanoTime() - started)));
    System.exit(0);
  }

  /** {@code raced} is the share of claims that both gateways make at the same instant. */
  private void phase(String label, int untilSecond, int rate, double raced) {
    int first = timed;
    for (long next = System.nanoTime(); uptimeMillis() < untilSecond * 1000L; ) {
      next += (long) (arrivals.nextExponential() * 1e9 / rate);
      while (System.nanoTime() < next) {
        Thread.onSpinWait();
      }
      int claim = timed++;
      due[claim] = next;
      int chosen = arrivals.nextInt(2);
      gateways.get(chosen).claim(claim);
      if (arrivals.nextDouble() < raced) {
        gateways.get(1 - chosen).claim(claim);
      }
    }
    int end = timed;
    reports.add(() -> report(label, first, end));
  }

  private void report(String label, int first, int end) {
    double[] millis = IntStream.range(first, end).mapToDouble(i -> waited[i] / 1e6).sorted().toArray();
    IO.println(
        "%-18s p50 %.2f p99 %.2f p99.9 %.2f max %.1f ms; stranded %d, granted twice %d"
            .formatted(
                label,
                millis[millis.length / 2],
                millis[(int) (millis.length * 0.99)],
                millis[(int) (millis.length * 0.999)],
                millis[millis.length - 1],
                IntStream.range(first, end).filter(i -> grants.get(i) == 0).count(),
                IntStream.range(first, end).filter(i -> grants.get(i) > 1).count()));
  }

  private void bulk(long first, long count, long untilMillis, LongConsumer granted)
      throws InterruptedException {
    var room = new Semaphore(BULK_CALLS_IN_FLIGHT);
    for (long at = 0; at < count && uptimeMillis() < untilMillis; at += BULK) {
      room.acquire();
      gateways.get((int) (at / BULK % 2)).claimBulk(first + at, granted, room::release);
    }
    room.acquire(BULK_CALLS_IN_FLIGHT);
  }

  private static long uptimeMillis() {
    return ManagementFactory.getRuntimeMXBean().getUptime();
  }

  private static Presentation presentation(long claim, long attempt) {
    return new Presentation(
        new SlotId(0, FIRST_SLOT + claim),
        new Hash(1, claim, claim, claim),
        Presentation.SealCheck.NOT_MADE,
        new Presentation.Claim("no-bank", attempt));
  }

  private final class Gateway {
    private final SplittableRandom attempts = new SplittableRandom();
    private final Loop loop;
    private final LedgerApi ledger;
    private final Settler settler;
    private final Conveyor<Integer> conveyor;

    Gateway(NodeContext node) {
      loop = node.loop();
      ledger = LedgerClient.connect(node.rpc(), loop, node::trust);
      settler = new Settler(loop, ledger);
      conveyor = new Conveyor<>(loop, 2000, 8, this::send);
    }

    void claim(int claim) {
      loop.execute(() -> conveyor.add(claim));
    }

    private void send(List<Integer> claims, Runnable returned) {
      long attempt = attempts.nextLong();
      List<Bundle> bundles =
          claims.stream()
              .map(it -> new Bundle(List.of(presentation(it, attempt)), new byte[RECEIPT_BYTES]))
              .toList();
      ledger.present(
          0,
          bundles,
          reply -> {
            returned.run();
            for (int i = 0; i < claims.size(); i++) {
              int index = i;
              answered(claims.get(i), attempt, reply.map(all -> all.get(index)).orElse(null));
            }
          });
    }

    private void answered(int claim, long attempt, SlotState state) {
      var slot = new SlotId(0, FIRST_SLOT + claim);
      if (state instanceof SlotState.Granted) {
        waited[claim] = System.nanoTime() - due[claim];
        grants.incrementAndGet(claim);
        settler.soon(new Settlement(slot, attempt, Ending.EXECUTED));
        return;
      }
      if (state == null) {
        settler.soon(new Settlement(slot, attempt, Ending.RELEASED));
      }
      // A real gateway would hear from the bank that its rival has paid.
      loop.schedule(
          RIVAL_PAUSE,
          () -> {
            if (grants.get(claim) == 0) {
              conveyor.add(claim);
            }
          });
    }

    void claimBulk(long first, LongConsumer granted, Runnable done) {
      loop.execute(
          () -> {
            long attempt = attempts.nextLong();
            List<Presentation> claims =
                LongStream.range(first, first + BULK).mapToObj(it -> presentation(it, attempt)).toList();
            ledger.present(
                0,
                List.of(new Bundle(claims, new byte[BULK * PACKED_RECEIPT_BYTES])),
                reply -> {
                  List<SlotState> states = reply.orElse(List.of());
                  granted.accept(states.stream().filter(SlotState.Granted.class::isInstance).count());
                  claims.forEach(it -> settler.soon(new Settlement(it.slot(), attempt, Ending.EXECUTED)));
                  done.run();
                });
          });
    }
  }
}
