package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.replication.Replica;
import org.tallyway.replication.practice.PracticePair;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.Standby;
import org.tallyway.runtime.http.Practice;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;

/** Claims and settles made-up slots in a throwaway shard, so that the code is compiled in time. */
final class WarmUp {
  private static final int RECEIPT_BYTES = 200;
  private static final long POLL_NANOS = Duration.ofMillis(5).toNanos();

  private final SplittableRandom random = new SplittableRandom(0);

  private WarmUp() {}

  /** Blocks for a few seconds at most. */
  static void run(NodeContext context, Standby standby) {
    long deadline = System.nanoTime() + Practice.TIME_ALLOWED.toNanos();
    var warmUp = new WarmUp();
    try (var pair = new PracticePair(context)) {
      Map<Replica<?>, Loop> replicas = new HashMap<>();
      pair.members().forEach(member -> replicas.put(open(pair, member), member.loop()));
      long slot = 0;
      while (slot < standby.requests() && standby.isWanted() && System.nanoTime() - deadline < 0) {
        Replica<?> leader =
            replicas.keySet().stream().filter(Replica::leading).findAny().orElse(null);
        if (leader == null) {
          LockSupport.parkNanos(POLL_NANOS);
        } else {
          byte[] entry = warmUp.entry(slot++);
          CompletableFuture.supplyAsync(() -> leader.submit(entry), replicas.get(leader))
              .join()
              .join();
        }
      }
    }
  }

  private static Replica<?> open(PracticePair pair, PracticePair.Member member) {
    Executor files = pair.newWorkers("store", 1);
    return member
        .replication()
        .open(
            directory ->
                new LedgerMachine(
                    new Ledger.Shard(0, 1),
                    RocksKeyValue.open(directory.resolve(LedgerMachine.STORE)),
                    member.loop(),
                    files,
                    _ -> true),
            Replica.Listener.NONE);
  }

  private byte[] entry(long number) {
    var claim =
        new Presentation(
            new SlotId(0, number),
            Hash.random(random),
            Presentation.SealCheck.NOT_MADE,
            new Presentation.Claim("bank", 1));
    var bundle = new Bundle(List.of(claim), new byte[RECEIPT_BYTES]);
    List<Command> commands = new ArrayList<>();
    commands.add(new Command(Command.Type.PRESENT, LedgerWire.BUNDLES.encode(List.of(bundle))));
    if (number > 0) {
      var earlier = new Settlement(new SlotId(0, number - 1), 1, Settlement.Ending.EXECUTED);
      commands.add(
          new Command(Command.Type.SETTLE, LedgerWire.SETTLEMENTS.encode(Settlements.of(earlier))));
    }
    return Command.join(commands);
  }
}
