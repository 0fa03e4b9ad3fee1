package org.tallyway.board.assembly;

import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.chain.Journal;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;

/** Sends this node's stance to every party, but only once the journal holds what it rests on. */
final class StanceSender {
  private static final int TICKS_PER_HEARTBEAT = 2;

  /** Longer than the gap between idle blocks, and well short of the silence that others allow. */
  static final int CALM_TICKS = 6;

  private static final int TICKS_TO_FORGET_ONE = 6;

  private final Journal journal;
  private final Collection<RpcPeer> peers;
  private final Consumer<Stance> beforeSending;
  private final Consumer<Stance> onSent;
  private final Runnable changed;
  private @Nullable Stance sent;
  private boolean syncing;
  private int ticksPerHeartbeat = TICKS_PER_HEARTBEAT;
  private int quietTicks;
  private int syncingTicks;
  private double slowestSyncTicks;

  StanceSender(
      Journal journal,
      Collection<RpcPeer> peers,
      Consumer<Stance> beforeSending,
      Consumer<Stance> onSent,
      Runnable changed) {
    this.journal = journal;
    this.peers = peers;
    this.beforeSending = beforeSending;
    this.onSent = onSent;
    this.changed = changed;
  }

  /** A stance that differs only in its last block waits for the next heartbeat. */
  void announce(Stance stance, Journal.Pledge pledge) {
    if (syncing) {
      return;
    }
    journal.pledge(pledge);
    if (journal.isSynced()) {
      sendIfDue(stance);
      return;
    }
    syncing = true;
    journal.sync(
        () -> {
          syncing = false;
          syncingTicks = 0;
          sendIfDue(stance);
          changed.run();
        });
  }

  /**
   * A slow disk holds up what is new, and does not make this node look gone.
   *
   * @param calm whether its word on the next block can serve as its heartbeat
   */
  void tick(boolean calm) {
    ticksPerHeartbeat = calm && !syncing ? CALM_TICKS : TICKS_PER_HEARTBEAT;
    syncingTicks += syncing ? 1 : 0;
    slowestSyncTicks = Math.max(syncingTicks, slowestSyncTicks - 1.0 / TICKS_TO_FORGET_ONE);
    if (++quietTicks > ticksPerHeartbeat && sent != null) {
      send(sent);
    }
  }

  /** How long syncs have lately taken. One quick sync does not show that a slow disk is well. */
  int syncTicks() {
    return (int) Math.ceil(slowestSyncTicks);
  }

  void toAll(RpcMethod method, Wire message) {
    byte[] body = message.toBytes();
    peers.forEach(peer -> peer.send(method, body));
  }

  private void sendIfDue(Stance stance) {
    if (sent == null || quietTicks >= ticksPerHeartbeat || !saysTheSame(stance, sent)) {
      send(stance);
    }
  }

  private void send(Stance stance) {
    sent = stance;
    quietTicks = 0;
    beforeSending.accept(stance);
    toAll(Stance.METHOD, stance);
    onSent.accept(stance);
  }

  private static boolean saysTheSame(Stance one, Stance other) {
    return one.standsAs(other) && one.support().equals(other.support());
  }
}
