package org.tallyway.client.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * A gateway's side of the leaderless ledger. Each replica grants a slot to one attempt at a time,
 * and an attempt counts as granted once a majority has synced it.
 */
public final class QuorumLedger implements LedgerApi {
  static final Duration PATIENCE = Duration.ofMillis(1500);

  private static final Duration ROUND_PAUSE = Duration.ofMillis(2);

  /** A rival that has not given way by now is dead, and the bank has to fence it. */
  private static final long RIVAL_NANOS = Duration.ofMillis(50).toNanos();

  private static final LedgerWire.Format<List<SlotState>> ONE_STATE =
      new LedgerWire.Format<>((_, _) -> {}, LedgerWire.STATE.reader().andThen(List::of));

  private final Loop loop;
  private final List<List<RpcPeer>> shards;

  public QuorumLedger(Rpc rpc, Loop loop, List<List<String>> replicasByShard) {
    this.loop = loop;
    shards =
        replicasByShard.stream()
            .map(names -> names.stream().map(name -> rpc.connect(name, loop)).toList())
            .toList();
  }

  public static QuorumLedger connect(Rpc rpc, Loop loop, Trust trust) {
    return new QuorumLedger(
        rpc,
        loop,
        IntStream.range(0, trust.shards())
            .mapToObj(shard -> trust.group(Role.LEDGER, shard).stream().map(Node::name).toList())
            .toList());
  }

  @Override
  public int shards() {
    return shards.size();
  }

  @Override
  public void present(int shard, List<Bundle> bundles, Consumer<Optional<List<SlotState>>> done) {
    new Presenting(shard, bundles, done).round();
  }

  /** One call's presentations, put again until each is decided or has given way. */
  private final class Presenting {
    private record Item(int index, Presentation presented, byte[] receipts) {}

    private final long startedAt = loop.nanoTime();
    private final int shard;
    private final Consumer<Optional<List<SlotState>>> done;
    private final SlotState[] states;
    private List<Item> open = new ArrayList<>();
    private List<Bundle> bundles;

    Presenting(int shard, List<Bundle> bundles, Consumer<Optional<List<SlotState>>> done) {
      this.shard = shard;
      this.bundles = bundles;
      this.done = done;
      for (Bundle bundle : bundles) {
        bundle.presentations().forEach(it -> open.add(new Item(open.size(), it, bundle.receipts())));
      }
      states = new SlotState[open.size()];
    }

    void round() {
      List<RpcPeer> replicas = shards.get(shard);
      new Poll(loop, replicas.size(), open.size(), this::counted)
          .ask(
              replicas,
              LedgerMethods.PRESENT,
              LedgerWire.BUNDLES.encode(bundles),
              LedgerWire.STATES);
    }

    private void counted(List<Votes> all) {
      long waited = loop.nanoTime() - startedAt;
      var again = new ArrayList<Item>();
      var unused = new ArrayList<Settlement>();
      for (int i = 0; i < all.size(); i++) {
        Item item = open.get(i);
        Presentation presented = item.presented();
        Votes votes = all.get(i);
        SlotState state =
            votes
                .decided()
                .or(() -> votes.obstacle(presented.intent(), waited < RIVAL_NANOS))
                .orElse(null);
        states[item.index()] = state;
        // A cancellation that reached only a minority would block the slot, so finish it.
        boolean cancel = state == null && votes.cast().contains(Votes.CANCELLED);
        if (presented.intent() instanceof Presentation.Claim claim
            && (cancel || state != null && !state.equals(Votes.GRANTED))) {
          unused.add(new Settlement(presented.slot(), claim.attempt(), Settlement.Ending.RELEASED));
        }
        if (state == null) {
          again.add(cancel ? new Item(item.index(), cancelling(presented), item.receipts()) : item);
        }
      }
      if (!unused.isEmpty()) {
        settle(shard, unused, _ -> {});
      }
      if (again.isEmpty()) {
        done.accept(Optional.of(List.of(states)));
      } else if (waited >= PATIENCE.toNanos()) {
        done.accept(Optional.empty());
      } else {
        open = again;
        bundles =
            again.stream().map(it -> new Bundle(List.of(it.presented()), it.receipts())).toList();
        loop.schedule(ROUND_PAUSE, this::round);
      }
    }

    private static Presentation cancelling(Presentation it) {
      return new Presentation(it.slot(), it.leaf(), it.seal(), new Presentation.Cancel());
    }
  }

  @Override
  public void settle(int shard, List<Settlement> settlements, Consumer<Boolean> done) {
    List<RpcPeer> replicas = shards.get(shard);
    byte[] body = LedgerWire.SETTLEMENTS.encode(settlements);
    var outcome = new CompletableFuture<Boolean>();
    var recorded = new AtomicInteger();
    var ended = new AtomicInteger();
    Consumer<RpcResult> heard =
        result -> {
          boolean synced = result instanceof RpcResult.Reply(byte[] reply) && reply.length > 0;
          boolean majority = recorded.addAndGet(synced ? 1 : 0) > replicas.size() / 2;
          if ((ended.incrementAndGet() == replicas.size() || majority) && outcome.complete(true)) {
            done.accept(majority);
          }
        };
    replicas.forEach(replica -> replica.call(LedgerMethods.SETTLE, body, PATIENCE, heard));
  }

  @Override
  public void look(SlotId slot, Consumer<Optional<SlotState>> done) {
    List<RpcPeer> replicas = shards.get(slot.run().shard(shards()));
    Consumer<List<Votes>> counted =
        all -> {
          Votes votes = all.getFirst();
          done.accept(votes.decided().or(() -> votes.obstacle(new Presentation.Ask(), false)));
        };
    new Poll(loop, replicas.size(), 1, counted)
        .ask(replicas, LedgerMethods.LOOK, LedgerWire.SLOT.encode(slot), ONE_STATE);
  }

  /** Every replica's doubts, since a dead gateway's claim may be held by any one of them. */
  @Override
  public void doubts(int shard, DoubtQuery query, Consumer<Optional<List<Doubt>>> done) {
    List<RpcPeer> replicas = shards.get(shard);
    var lists = new ArrayList<List<Doubt>>();
    var ended = new AtomicInteger();
    Consumer<RpcResult> heard =
        result -> {
          if (result instanceof RpcResult.Reply(byte[] reply)) {
            lists.add(LedgerWire.DOUBTS.decode(reply));
          }
          if (ended.incrementAndGet() == replicas.size()) {
            done.accept(Optional.of(union(lists, query)).filter(_ -> !lists.isEmpty()));
          }
        };
    byte[] body = LedgerWire.DOUBT_QUERY.encode(query);
    replicas.forEach(replica -> replica.call(LedgerMethods.DOUBTS, body, PATIENCE, heard));
  }

  private static List<Doubt> union(List<List<Doubt>> lists, DoubtQuery query) {
    return lists.stream()
        .flatMap(List::stream)
        .map(it -> new Doubt(it.slot(), it.bank(), it.attempt(), Doubt.GRACE_MILLIS))
        .distinct()
        .sorted(Comparator.comparing(Doubt::slot))
        .limit(query.limit())
        .toList();
  }

  /** Reconciling is not part of the comparison, and is answered as out of reach. */
  @Override
  public void handOvers(int shard, HandOvers.Query query, Consumer<Optional<HandOvers>> done) {
    loop.execute(() -> done.accept(Optional.empty()));
  }

  @Override
  public void beginCheck(int shard, Check.Begin begin, Consumer<Optional<ClaimPage>> done) {
    throw notForGateways();
  }

  @Override
  public void receipts(int shard, List<SlotId> slots, Consumer<Optional<List<PublicPart>>> done) {
    throw notForGateways();
  }

  @Override
  public void finishCheck(int shard, Check.Finish finish, Consumer<Boolean> done) {
    throw notForGateways();
  }

  private static RuntimeException notForGateways() {
    return new UnsupportedOperationException("a watch checks each replica by itself");
  }
}
