package org.tallyway.log.link;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.log.book.Calendar;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * The median of the calendars of a lane's replicas. Each reads its wall clock once, when it starts,
 * and counts on from there by its monotonic clock. So a clock that is stepped changes nothing, and
 * one that was wrong at the start is outvoted. Of two in the middle the later counts, since a
 * payout that seems too old only waits for a person.
 */
public final class LaneCalendar implements Calendar {
  private static final RpcMethod READ = RpcMethod.of("log.calendar", Role.LOG);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Far shorter than an election, so that a leader has a time for its first rows. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

  private static final Duration EARLY_PAUSE = Duration.ofMillis(250);
  private static final Duration PAUSE = Duration.ofSeconds(10);
  private static final long AGREEMENT_MS = 5_000;

  /** After this long, the replicas that have answered are all there is to go by. */
  private static final long PATIENCE_MS = 30_000;

  /** More than a lying leader of the board can move its date. */
  private static final long BOARDS_SLACK_MS = 30_000;

  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<List<String>> peers;
  private final long startUtcMs;
  private final long startNanos;
  private final Map<String, RpcPeer> links = new TreeMap<>();

  /** How far each peer's calendar is ahead of this node's. That holds while the peer is down. */
  private final Map<String, Long> aheadMs = new TreeMap<>();

  private volatile long medianAheadMs;
  private volatile OptionalLong majorityAheadMs = OptionalLong.empty();
  private volatile boolean settled;

  /** The most that any block has shown, since each is late by some time. */
  private volatile OptionalLong boardAheadMs = OptionalLong.empty();

  public LaneCalendar(InstantSource wallClock, Loop loop, Rpc rpc, Supplier<List<String>> peers) {
    this.loop = loop;
    this.rpc = rpc;
    this.peers = peers;
    startUtcMs = wallClock.millis();
    startNanos = loop.nanoTime();
    Wire reading = out -> out.number(own());
    rpc.serve(READ, loop, request -> request.reply(reading.toBytes()));
    loop.execute(this::ask);
  }

  @Override
  public long millis() {
    return own() + medianAheadMs;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public boolean isSettled() {
    return settled;
  }

  @Override
  public long reachedMillis() {
    OptionalLong ahead = majorityAheadMs;
    return ahead.isPresent() ? own() + ahead.getAsLong() : 0;
  }

  @Override
  public long datingMillis() {
    OptionalLong lanes = majorityAheadMs;
    if (lanes.isEmpty()) {
      return 0;
    }
    long board = boardAheadMs.orElse(lanes.getAsLong());
    return own() + (lanes.getAsLong() - board > BOARDS_SLACK_MS ? board : lanes.getAsLong());
  }

  /** Takes the date of a block that the board has just certified. One thread calls it. */
  public void observe(Status fresh) {
    boardAheadMs =
        OptionalLong.of(Math.max(boardAheadMs.orElse(Long.MIN_VALUE), fresh.utcMs() - own()));
  }

  private long own() {
    return startUtcMs + (loop.nanoTime() - startNanos) / 1_000_000;
  }

  private void ask() {
    vote();
    long asked = own();
    for (String name : peers.get()) {
      links
          .computeIfAbsent(name, _ -> rpc.connect(name, loop))
          .call(
              READ,
              new byte[0],
              TIMEOUT,
              result -> {
                if (result instanceof RpcResult.Reply(byte[] body)
                    && own() - asked <= TIMEOUT.toMillis()) {
                  aheadMs.put(name, Decoder.parse(body, Decoder::number) - (asked + own()) / 2);
                  vote();
                }
              });
    }
    loop.schedule(
        majorityAheadMs.isEmpty() ? FIRST_PAUSE : settled ? PAUSE : EARLY_PAUSE, this::ask);
  }

  private void vote() {
    List<String> names = peers.get();
    aheadMs.keySet().retainAll(names);
    List<Long> all = Stream.concat(Stream.of(0L), aheadMs.values().stream()).sorted().toList();
    long median = all.get(all.size() / 2);
    long agreeing = all.stream().filter(ahead -> Math.abs(ahead - median) <= AGREEMENT_MS).count();
    medianAheadMs = median;
    int majority = (names.size() + 1) / 2 + 1;
    majorityAheadMs =
        all.size() < majority
            ? OptionalLong.empty()
            : OptionalLong.of(all.get(all.size() - majority));
    settled =
        settled
            || all.size() > names.size()
            || 2 * agreeing > names.size() + 1
            || own() - startUtcMs >= PATIENCE_MS;
  }
}
