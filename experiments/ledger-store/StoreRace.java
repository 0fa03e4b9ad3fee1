import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tallyway.client.ledger.Bundle;
import org.tallyway.client.ledger.Check;
import org.tallyway.client.ledger.Presentation;
import org.tallyway.client.ledger.Run;
import org.tallyway.client.ledger.Settlement;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.ledger.rules.Checking;
import org.tallyway.ledger.rules.Spending;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/**
 * Claims, settles, checks and shrinks on one thread over RocksDB, in the ledger's pages and with a
 * key for each claim. Run it with the built jars on the class path:
 *
 * <pre>java -cp JARS experiments/ledger-store/StoreRace.java pages|keys DIR WINDOWS</pre>
 */
final class StoreRace {
  private static final int CLAIMS_IN_WINDOW = 300 * Run.SLOTS;
  private static final int BATCH = 128;
  private static final int PACKED_BYTES = 84;
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  interface Design {
    void claimAndSettle(List<Presentation> claims, byte[] receipts);

    void check(long window);
  }

  public static void main(String[] args) throws Exception {
    Path directory = Path.of(args[1]);
    int windows = Integer.parseInt(args[2]);
    try (KeyValue store = RocksKeyValue.open(directory)) {
      Design design = args[0].equals("pages") ? new Pages(store) : new KeyForEachClaim(store);
      byte[] receipts = new byte[BATCH * PACKED_BYTES];
      long start = System.nanoTime();
      for (int window = 0; window < windows; window++) {
        for (int index = 0; index < CLAIMS_IN_WINDOW; index += BATCH) {
          RANDOM.nextBytes(receipts);
          design.claimAndSettle(claims(Windows.firstSlot(window) + index), receipts);
        }
        if (window > 0) {
          design.check(window - 1);
        }
      }
      design.check(windows - 1);
      double total = (double) windows * CLAIMS_IN_WINDOW;
      System.out.printf("%,.0f claims/s%n", total * 1e9 / (System.nanoTime() - start));
      store.flush();
      System.gc();
      Runtime heap = Runtime.getRuntime();
      System.out.printf("%d MB of heap%n", (heap.totalMemory() - heap.freeMemory()) >> 20);
      // Lets compaction drop what was deleted.
      Thread.sleep(10_000);
      try (var files = Files.list(directory)) {
        long bytes = files.filter(file -> file.toString().endsWith(".sst")).mapToLong(file -> file.toFile().length()).sum();
        System.out.printf("%,d bytes of tables, %.2f a claim%n", bytes, bytes / total);
      }
    }
  }

  private static List<Presentation> claims(long firstSlot) {
    var claim = new Presentation.Claim("bank-0", 1);
    return IntStream.range(0, BATCH)
        .mapToObj(i -> new SlotId(0, firstSlot + i))
        .map(slot -> new Presentation(slot, Hash.random(RANDOM), Presentation.SealCheck.NOT_MADE, claim))
        .toList();
  }

  private static final class Pages implements Design {
    private final ClaimStore store;
    private final Spending spending;
    private final Checking checking;
    private long index;

    Pages(KeyValue files) {
      store = new ClaimStore(files, System::nanoTime);
      spending = new Spending(store, System::nanoTime);
      checking = new Checking(store);
    }

    @Override
    public void claimAndSettle(List<Presentation> claims, byte[] receipts) {
      spending.present(List.of(new Bundle(claims, receipts)));
      spending.settle(claims.stream().map(claim -> new Settlement(claim.slot(), 1, Settlement.Ending.EXECUTED)).toList());
      store.applied(++index);
    }

    @Override
    public void check(long window) {
      var begin = new Check.Begin(0, window + 1);
      checking.begin(begin);
      for (long end = 0; end < Run.firstOf(window + 1); store.applied(++index)) {
        end = checking.nextPage(begin).endRun();
        checking.finish(new Check.Finish(0, end, List.of()));
      }
      store.writeBack();
    }
  }

  /** The obvious layout, with its reads and writes batched, and shrunk to the same two bits. */
  private record KeyForEachClaim(KeyValue store) implements Design {
    @Override
    public void claimAndSettle(List<Presentation> claims, byte[] receipts) {
      List<byte[]> keys = claims.stream().map(claim -> key('c', claim.slot().slot())).toList();
      for (byte phase = 0; phase < 2; phase++) {
        store.getAll(keys);
        var batch = new Batch();
        for (int i = 0; i < keys.size(); i++) {
          batch.put(keys.get(i), ByteBuffer.allocate(48).put(claims.get(i).leaf().raw()).put(phase).array());
        }
        store.write(phase == 0 ? batch.put(key('b', claims.getFirst().slot().slot()), receipts) : batch);
      }
    }

    @Override
    public void check(long window) {
      long from = Windows.firstSlot(window);
      long to = Windows.firstSlot(window + 1);
      var leaves = new ArrayList<Hash>();
      store.scan(key('c', from), key('c', to), (_, claim) -> leaves.add(Hash.read(claim, 0)));
      store.write(
          new Batch()
              .put(key('s', from), new byte[leaves.size() / 4])
              .deleteRange(key('b', from), key('b', to))
              .deleteRange(key('c', from), key('c', to)));
    }

    private static byte[] key(char kind, long slot) {
      return ByteBuffer.allocate(9).put((byte) kind).putLong(slot).array();
    }
  }
}
