package org.tallyway.ledger;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.ledger.early.EarlyGrants;
import org.tallyway.ledger.early.EarlyReceipts;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.Earmarks;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.EarlyClient;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.spend.Earmark;
import org.tallyway.spend.SlotState;

/** Joins {@link EarlyGrants} to a replica's calls and to its queue of commands. */
final class EarlyDesk implements EarlyGrants.Shard {
  /** The replica's one queue. */
  interface Queue {
    /** Returns false if it is full. Otherwise gives the reply, or nothing if there is none. */
    boolean offer(Command command, Consumer<Optional<byte[]>> done);

    /** Says whether the command has been applied, and a witness has seen it. */
    void offerWitnessed(Command command, Consumer<Boolean> witnessed);
  }

  private static final byte[] DONE = LedgerWire.DONE.encode(true);

  /** By then a claim has reached every replica that keeps up. */
  private static final Duration REPLICATION_TIME = Duration.ofSeconds(1);

  private final Ledger.World world;
  private final Supplier<Optional<ClaimStore>> store;
  private final Supplier<Boolean> granting;
  private final Queue queue;
  private final EarlyReceipts receipts;
  private final EarlyGrants grants;

  EarlyDesk(
      Ledger.World world,
      Supplier<Optional<ClaimStore>> store,
      Supplier<Boolean> granting,
      Queue queue) {
    this.world = world;
    this.store = store;
    this.granting = granting;
    this.queue = queue;
    receipts = new EarlyReceipts(world.loop(), world.earlyReceipts(), world.earlyWriter());
    Counter granted =
        world
            .metrics()
            .counter(
                "tallyway_ledger_early_grants_total",
                "Claims granted without a second wait for a quorum.");
    grants = new EarlyGrants(world.loop(), this, receipts, world.random(), granted::increment);

    world.rpc().serve(EarlyClient.COPY, world.loop(), this::takeCopies);
    serveWatches(
        EarlyClient.STRAYS,
        request ->
            request.reply(
                LedgerWire.RECEIPTS.encode(
                    receipts.strays(LedgerWire.BEGIN_CHECK.decode(request.body())))));
    serveWatches(
        EarlyClient.STRAYS_CHECKED,
        request -> {
          receipts.checked(LedgerWire.RECEIPTS.decode(request.body()));
          request.reply(DONE);
        });
  }

  /** While there are any, the machine may lack a claim that has been granted. */
  boolean hasEarmarks() {
    return store.get().filter(claims -> !claims.earmarks().isEmpty()).isPresent();
  }

  void review() {
    grants.review();
  }

  /** Hears of each caller's command as it joins the queue. */
  void queued(Command command) {
    if (!grants.hasOffers()) {
      return;
    }
    try {
      switch (command.type()) {
        case PRESENT -> grants.queuedRivals(LedgerWire.BUNDLES.decode(command.body()));
        case BEGIN_CHECK -> grants.queuedCheck(LedgerWire.BEGIN_CHECK.decode(command.body()));
        default -> {}
      }
    } catch (InvalidException malformed) {
      // The machine cannot read it either, so it is no rival.
    }
  }

  /** What must go before these commands in their entry, if anything. */
  Optional<Command> linkFor(List<Command> commands) {
    return hasEarmarks() || commands.stream().anyMatch(each -> each.type() == Command.Type.EARMARK)
        ? Optional.of(new Command(Command.Type.LINK, grants.nextLink().toBytes()))
        : Optional.empty();
  }

  void earmark(RpcRequest request) {
    grants.earmark(EarlyClient.EARMARKS.decode(request.body()), () -> request.reply(DONE));
  }

  void claim(RpcRequest request, Runnable ordinary) {
    if (grants.hasOffers()) {
      grants.claim(
          LedgerWire.BUNDLES.decode(request.body()),
          states -> request.reply(LedgerWire.STATES.encode(states)),
          ordinary);
    } else {
      ordinary.run();
    }
  }

  @Override
  public Optional<Earmarks> earmarksIfGranting() {
    return store.get().filter(_ -> granting.get()).map(ClaimStore::earmarks);
  }

  @Override
  public boolean present(List<Bundle> bundles, Consumer<Optional<List<SlotState>>> done) {
    return queue.offer(
        new Command(Command.Type.PRESENT, LedgerWire.BUNDLES.encode(bundles)),
        reply -> done.accept(reply.map(LedgerWire.STATES::decode)));
  }

  @Override
  public void earmark(List<Earmark> earmarks, Consumer<Boolean> witnessed) {
    queue.offerWitnessed(
        new Command(Command.Type.EARMARK, EarlyClient.EARMARKS.encode(earmarks)), witnessed);
  }

  @Override
  public void withdraw(List<SlotId> slots, Runnable ended) {
    var command = new Command(Command.Type.WITHDRAW, LedgerWire.SLOTS.encode(slots));
    if (!queue.offer(command, _ -> ended.run())) {
      ended.run();
    }
  }

  private void takeCopies(RpcRequest request) {
    List<Bundle> granted = LedgerWire.BUNDLES.decode(request.body());
    request.reply(DONE);
    world.loop().schedule(REPLICATION_TIME, () -> adoptUnreplicated(granted));
  }

  private void adoptUnreplicated(List<Bundle> granted) {
    List<byte[]> lacking = granted.stream().filter(this::lacks).map(Bundle::receipts).toList();
    if (!lacking.isEmpty()) {
      receipts.adopt(lacking);
    }
  }

  private boolean lacks(Bundle granted) {
    try {
      return store.get().filter(claims -> claims.accountsFor(granted)).isEmpty();
    } catch (DamagedException damage) {
      // The replica's own reads report it.
      return true;
    }
  }

  private void serveWatches(RpcMethod method, Consumer<RpcRequest> handler) {
    world
        .rpc()
        .serve(
            method,
            world.loop(),
            request -> {
              if (world.pins().get().counts(request.caller())) {
                handler.accept(request);
              } else {
                request.decline("the payment side has not pinned this watch");
              }
            });
  }
}
