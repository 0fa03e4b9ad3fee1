package org.tallyway.log.windows;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Keeps a replica that was told to stop until its going cannot cost a seal: either a quorum of the
 * others stays, or the lane has sealed everything and reserves no more. Used on the replica's loop.
 *
 * <p>A replica counts itself as leaving before it asks the others. So of any that are stopped at
 * once, the last to ask hears of all the rest, and those that have to wait are still a quorum.
 */
public final class SafeStop implements AutoCloseable {
  private static final RpcMethod LEAVING = RpcMethod.of("log.leaving", Role.LOG);
  private static final Duration PERIOD = Duration.ofMillis(25);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** An election or a slow answer is over within this, and must not make the lane refuse. */
  private static final long DOUBT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Outlasts a grant and an election on the board, and leaves most of a 60 s stop time-out. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  /** What a leaving replica asks: whether the others stay, and perhaps that the lane wind down. */
  private record Notice(boolean windDown) implements Wire {
    static Notice decode(Decoder in) {
      return new Notice(in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.bool(windDown);
    }
  }

  /**
   * @param stays whether the replica works with a leader, and has not been told to stop
   * @param atRest whether, as far as it knows, no window is open and none can open
   */
  private record Answer(boolean stays, boolean leads, boolean atRest) implements Wire {
    static Answer decode(Decoder in) {
      return new Answer(in.bool(), in.bool(), in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.bool(stays).bool(leads).bool(atRest);
    }
  }

  private static final class Peer {
    final RpcPeer link;
    boolean asked;
    @Nullable Answer answer;

    Peer(RpcPeer link) {
      this.link = link;
    }
  }

  private final String self;
  private final Lane lane;
  private final WindowKeeper keeper;
  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<List<String>> peerNames;
  private final Map<String, Peer> peers = new TreeMap<>();
  private final List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
  private Loop.@Nullable Timer rounds;
  private long beganAtNanos;
  private long dispensableAtNanos;

  /** {@code peerNames} are the lane's other voters. It answers them from now on. */
  public SafeStop(
      String self,
      Lane lane,
      WindowKeeper keeper,
      Loop loop,
      Rpc rpc,
      Supplier<List<String>> peerNames) {
    this.self = self;
    this.lane = lane;
    this.keeper = keeper;
    this.loop = loop;
    this.rpc = rpc;
    this.peerNames = peerNames;
    rpc.serve(LEAVING, loop, this::answer);
  }

  /**
   * Counts this replica as leaving from now on. Completes with true once it may go, or with false
   * when patience, which runs from the first call, is over.
   */
  public CompletableFuture<Boolean> awaitLeave() {
    var leave = new CompletableFuture<Boolean>();
    waiting.add(leave);
    if (rounds == null) {
      keeper.leave();
      beganAtNanos = loop.nanoTime();
      dispensableAtNanos = beganAtNanos;
      rounds = loop.every(PERIOD, this::round);
    }
    round();
    return leave;
  }

  /**
   * The board's status, if a demand could cost a bond, and no replica that stays could answer it.
   * Call it after {@link #awaitLeave}. A board that is silent takes no demand and no answer.
   */
  public Optional<Status> statusIfLastToAnswer(Duration boardsSilence) {
    boolean anotherStays =
        peerNames.get().stream().anyMatch(name -> answerOf(name).filter(Answer::stays).isPresent());
    return keeper
        .outlook()
        .filter(seen -> !anotherStays && seen.ageMs() < boardsSilence.toMillis())
        .map(NewestCertificate::status)
        .filter(status -> status.bond() > 0 && lane.accounts() > 0);
  }

  @Override
  public void close() {
    if (rounds != null) {
      rounds.cancel();
    }
  }

  /** Rounds go on until the replica closes, since they are what keeps the lane wound down. */
  private void round() {
    boolean dispensable = dispensable();
    if (dispensable) {
      dispensableAtNanos = loop.nanoTime();
    }
    var notice = new Notice(loop.nanoTime() - dispensableAtNanos >= DOUBT_NANOS);
    boolean mayGo = atRest(notice) || dispensable;
    peerNames.get().forEach(name -> ask(name, notice));
    if (mayGo || loop.nanoTime() - beganAtNanos >= PATIENCE_NANOS) {
      List<CompletableFuture<Boolean>> done = List.copyOf(waiting);
      waiting.clear();
      done.forEach(leave -> leave.complete(mayGo));
    }
  }

  /** A replica with no log knows of no voters, and is part of no quorum. */
  private boolean dispensable() {
    List<String> voters = lane.replica().voters();
    long staying =
        voters.stream()
            .filter(name -> !name.equals(self) && answerOf(name).filter(Answer::stays).isPresent())
            .count();
    return voters.isEmpty() || staying > voters.size() / 2;
  }

  /**
   * The leader's word counts. With none, as when the others have just left, this replica's does.
   */
  private boolean atRest(Notice notice) {
    Answer own = heed(notice);
    List<Answer> leaders = new ArrayList<>(List.of(own));
    peerNames.get().forEach(name -> answerOf(name).ifPresent(leaders::add));
    leaders.removeIf(answer -> !answer.leads());
    if (!leaders.isEmpty()) {
      return leaders.stream().allMatch(Answer::atRest);
    }
    // A replica that has not caught up with a leaderless lane has nothing to seal with.
    return own.atRest() || (notice.windDown() && lane.machine().isEmpty());
  }

  private void ask(String name, Notice notice) {
    Peer peer = peers.computeIfAbsent(name, _ -> new Peer(rpc.connect(name, loop)));
    if (!peer.asked) {
      peer.asked = true;
      peer.link.call(
          LEAVING,
          notice.toBytes(),
          TIMEOUT,
          result -> {
            peer.asked = false;
            peer.answer =
                result instanceof RpcResult.Reply(byte[] body)
                    ? Decoder.parse(body, Answer::decode)
                    : null;
          });
    }
  }

  private Optional<Answer> answerOf(String name) {
    return Optional.ofNullable(peers.get(name)).map(peer -> peer.answer);
  }

  private void answer(RpcRequest request) {
    request.reply(heed(Decoder.parse(request.body(), Notice::decode)).toBytes());
  }

  /** A follower winds down too, so that it does not reserve if it is elected meanwhile. */
  private Answer heed(Notice notice) {
    if (notice.windDown()) {
      keeper.windDown();
    }
    Replica<?> replica = lane.replica();
    // Another replica's notice may end at any moment, so only a pause stands in for this one's.
    boolean held =
        notice.windDown()
            || lane.machine().filter(machine -> machine.schedule().paused()).isPresent();
    return new Answer(
        rounds == null && replica.serving() && replica.leader().isPresent(),
        replica.leading(),
        held && keeper.allSealed());
  }
}
