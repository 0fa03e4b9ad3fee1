package org.tallyway.board.lead;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.block.Block;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;

/**
 * The calendar time that the parties agree on. Each tells the others what its clock reads. A leader
 * dates its blocks by the median, so its own clock may be wrong, and a follower backs only a date
 * near the middle readings, so a leader cannot invent one. On the loop.
 */
public final class SharedCalendar {
  public static final RpcMethod METHOD = RpcMethod.of("board.clock", Role.BOARD);

  /** Far above any delay of a block or a reading, and so the most that a liar can move a date. */
  public static final long TOLERANCE_MS = 10_000;

  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final long READING_LIFE_MS = 3000;

  private record Reading(long utcMs, long heardAtNanos) {
    long ageMs(long nowNanos) {
      return Duration.ofNanos(nowNanos - heardAtNanos).toMillis();
    }
  }

  private final Loop loop;
  private final Collection<RpcPeer> peers;
  private final Map<Integer, Reading> readings = new HashMap<>();
  private final Loop.Timer rounds;
  private int termsSinceBlock;
  private boolean toldLately;

  public SharedCalendar(AssemblyWorld world, Collection<RpcPeer> peers) {
    this.peers = peers;
    loop = world.loop();
    world.serve(
        METHOD,
        (party, request) -> {
          long utcMs = Math.min(Decoder.parse(request.body(), Decoder::number), Block.MAX_UTC_MS);
          readings.put(party, new Reading(utcMs, loop.nanoTime()));
        });
    rounds = loop.every(PERIOD, this::tellIfQuiet);
  }

  /** The date for a block that this node makes now. */
  long nowMs() {
    List<Long> sorted = sorted();
    return sorted.size() < 3
        ? ownMs()
        : Math.min(sorted.get((sorted.size() - 1) / 2), Block.MAX_UTC_MS);
  }

  /**
   * Whether this node can back a new block with this date. With fewer readings than a quorum, as
   * beside parties that send none, it cannot tell. And once every party has had a turn at doing
   * better, the board must go on regardless.
   */
  public boolean admits(long utcMs) {
    List<Long> sorted = sorted();
    if (sorted.size() < Genesis.QUORUM || termsSinceBlock > Genesis.PARTIES) {
      return true;
    }
    int outliers = sorted.size() / 2 - 1;
    return utcMs >= sorted.get(outliers) - TOLERANCE_MS
        && utcMs <= sorted.get(sorted.size() - 1 - outliers) + TOLERANCE_MS;
  }

  public void termBegan() {
    termsSinceBlock++;
  }

  /** A reading that leaves now shares a packet, and a wake-up, with the vote on the block. */
  public void applied() {
    termsSinceBlock = 0;
    tellIfQuiet();
    toldLately = true;
  }

  private void tellIfQuiet() {
    if (!toldLately) {
      Wire reading = out -> out.number(ownMs());
      peers.forEach(peer -> peer.send(METHOD, reading.toBytes()));
    }
    toldLately = false;
  }

  public void stop() {
    rounds.cancel();
  }

  /** What this node's clock, and that of each party that is in touch, reads now. */
  private List<Long> sorted() {
    long now = loop.nanoTime();
    return Stream.concat(
            Stream.of(ownMs()),
            readings.values().stream()
                .filter(reading -> reading.ageMs(now) < READING_LIFE_MS)
                .map(reading -> reading.utcMs() + reading.ageMs(now)))
        .sorted()
        .toList();
  }

  private long ownMs() {
    return Math.clamp(loop.utcMillis(), 0, Block.MAX_UTC_MS);
  }
}
