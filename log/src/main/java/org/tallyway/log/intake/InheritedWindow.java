package org.tallyway.log.intake;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.InstantWindow;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Lets a new leader take in as many cash-outs as the last one did. It meets its largest load at
 * once, and its own window would take seconds to learn that. So followers keep asking how wide
 * their leader's is. See journal/a-new-leaders-first-second.md.
 */
final class InheritedWindow {
  private static final RpcMethod SIZE = RpcMethod.of("log.window", Role.LOG);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Lane lane;
  private final Leaders leaders;
  private final FileRoom fileRoom;
  private final AtomicReference<InstantWindow.@Nullable Size> bequest = new AtomicReference<>();
  private volatile @Nullable InstantWindow own;
  private boolean asking;

  InheritedWindow(Lane lane, Leaders leaders, FileRoom fileRoom) {
    this.fileRoom = fileRoom;
    this.lane = lane;
    this.leaders = leaders;
    leaders.serve(SIZE, request -> request.reply(ownSize()));
    leaders.loop().every(PERIOD, this::askIfBusy);
  }

  /** Call it before each request to the lane is taken in. Any thread. */
  void prepare(InstantWindow window) {
    window.noteDistance(lane.replica().quorumDistance());
    if (own == null) {
      own = window;
    }
    if (bequest.get() != null && lane.replica().leading()) {
      InstantWindow.Size size = bequest.getAndSet(null);
      if (size != null) {
        window.inherit(size, leaders.loop().nanoTime());
        fileRoom.noteTakeover();
      }
    }
  }

  private byte[] ownSize() {
    InstantWindow window = own;
    var size = window == null ? new InstantWindow.Size(0, Duration.ZERO) : window.size();
    Wire reply = out -> out.i64(size.bytes()).i64(size.path().toNanos());
    return reply.toBytes();
  }

  private void askIfBusy() {
    boolean busy =
        lane.machine().filter(its -> its.store().recent().leaves() >= Admission.ROUND).isPresent();
    if (busy && !asking && !lane.replica().leading() && SameRelease.isFinished()) {
      asking = true;
      leaders.call(lane.number(), SIZE, new byte[0], (result, _) -> heard(result));
    }
  }

  /** A question that was out when the leader was lost may be answered by this node itself. */
  private void heard(RpcResult result) {
    asking = false;
    if (result instanceof RpcResult.Reply(byte[] reply) && !lane.replica().leading()) {
      bequest.set(
          Decoder.parse(reply, in -> new InstantWindow.Size(in.i64(), Duration.ofNanos(in.i64()))));
    }
  }
}
