import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tallyway.client.ledger.Bundle;
import org.tallyway.client.ledger.ClaimAudit;
import org.tallyway.client.ledger.LedgerClient;
import org.tallyway.client.ledger.Presentation;
import org.tallyway.client.ledger.Settlement;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.client.ledger.SlotState;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;

/**
 * Loads one real ledger shard alone, as a gateway and a watch would: claims, settlements and
 * checks. Its claims are made up, so give it a throwaway deployment with only the ledger running.
 *
 * <pre>java -cp JARS experiments/ledger-store/LedgerLoad.java DIR/parties/payments SECONDS [unchecked]</pre>
 */
final class LedgerLoad {
  private static final int BATCH = 128;
  private static final int CALLS_IN_FLIGHT = 64;
  private static final int CLAIMS_IN_WINDOW = 300 * 1024;
  private static final int PACKED_BYTES = 84;

  private final LedgerClient ledger;
  private final SplittableRandom random = new SplittableRandom(1);
  private final LongAdder granted = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final List<Settlement> unsettled = new ArrayList<>();
  private volatile long sent;

  private LedgerLoad(LedgerClient ledger) {
    this.ledger = ledger;
  }

  public static void main(String[] args) throws Exception {
    var party = new PartyDirectory(Path.of(args[0]));
    var gateway = new NodeContext(NodeConfig.load(party, "gateway-0"));
    var watch = new NodeContext(NodeConfig.load(party, "watch-0"));
    var load = new LedgerLoad(LedgerClient.connect(gateway.rpc(), gateway.loop(), gateway::trust));
    var audit = new ClaimAudit(watch.loop(), LedgerClient.connect(watch.rpc(), watch.loop(), watch::trust));
    Thread.sleep(2000);
    gateway.loop().execute(() -> IntStream.range(0, CALLS_IN_FLIGHT).forEach(_ -> load.claim()));
    var checked = new LongAdder();
    CompletableFuture<Void> check = CompletableFuture.completedFuture(null);
    for (int tick = 1; tick <= Integer.parseInt(args[1]) * 10; tick++) {
      Thread.sleep(100);
      if (args.length == 2 && check.isDone()) {
        long sealed = Math.max(0, load.sent - (long) CALLS_IN_FLIGHT * BATCH * 8) / CLAIMS_IN_WINDOW;
        check = audit.check(0, sealed, slots -> sealedLeaves(slots, checked), _ -> new CompletableFuture<>());
      }
      if (tick % 50 == 0) {
        System.out.printf(
            "%,d granted/s, %,d checked/s, %d not granted%n",
            load.granted.sumThenReset() / 5, checked.sumThenReset() / 5, load.failed.sumThenReset());
      }
    }
    System.exit(0);
  }

  private static CompletableFuture<List<Hash>> sealedLeaves(long[] slots, LongAdder checked) {
    checked.add(slots.length);
    return CompletableFuture.completedFuture(LongStream.of(slots).mapToObj(LedgerLoad::leaf).toList());
  }

  private static Hash leaf(long slot) {
    return new Hash(slot, slot, slot, slot);
  }

  private void claim() {
    long first = Windows.firstSlot(sent / CLAIMS_IN_WINDOW) + sent % CLAIMS_IN_WINDOW;
    sent += BATCH;
    var intent = new Presentation.Claim("bank-0", random.nextLong());
    List<Presentation> claims =
        LongStream.range(first, first + BATCH)
            .mapToObj(slot -> new Presentation(new SlotId(0, slot), leaf(slot), Presentation.SealCheck.NOT_MADE, intent))
            .toList();
    ledger.present(
        0,
        List.of(new Bundle(claims, new byte[BATCH * PACKED_BYTES])),
        reply -> {
          boolean all = reply.isPresent() && reply.get().stream().allMatch(SlotState.Granted.class::isInstance);
          (all ? granted : failed).add(BATCH);
          claims.forEach(claim -> unsettled.add(new Settlement(claim.slot(), intent.attempt(), Settlement.Ending.EXECUTED)));
          if (unsettled.size() >= 1024) {
            ledger.settle(0, List.copyOf(unsettled), _ -> {});
            unsettled.clear();
          }
          claim();
        });
  }
}
