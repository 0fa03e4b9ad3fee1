package org.tallyway.client.board.marks;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Reads or replaces one subject's mark, by asking every board node until four agree. It does one
 * thing at a time: a new request drops the last, whose callback then never runs. On one loop.
 */
public final class MarkPoll implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A node that has just signed needs only another's signature. */
  private static final Duration PAUSE_AFTER_SIGNING = Duration.ofMillis(10);

  private static final Duration OVERDUE = Duration.ofSeconds(1);

  private final class Round {
    final Optional<GroupMark> offered;
    final Consumer<HeldMark> done;
    final long beganAt = loop.nanoTime();
    final Map<String, HeldMark> answers = new HashMap<>();
    final Map<String, Long> answeredAt = new HashMap<>();
    final Map<String, PartySignature> signatures = new TreeMap<>();

    Round(Optional<GroupMark> offered, Consumer<HeldMark> done) {
      this.offered = offered;
      this.done = done;
    }
  }

  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<List<String>> board;
  private final MarkSubject subject;
  private List<RpcPeer> nodes = List.of();
  private @Nullable Round round;

  /**
   * @param board the names of the board's nodes
   */
  public MarkPoll(Loop loop, Rpc rpc, Supplier<List<String>> board, MarkSubject subject) {
    this.loop = loop;
    this.rpc = rpc;
    this.board = board;
    this.subject = subject;
  }

  /** Gives what the board held at some moment after this call. */
  public void read(Consumer<HeldMark> done) {
    begin(new Round(Optional.empty(), done));
  }

  /** Gives what the board holds once that is this mark, or one that this cannot replace. */
  public void offer(GroupMark mark, Consumer<HeldMark> done) {
    begin(new Round(Optional.of(mark), done));
  }

  public boolean isBusy() {
    return round != null;
  }

  /** Whether four nodes have lately answered the request in hand, though it is not done. */
  public boolean isAnswered(long withinNanos) {
    long now = loop.nanoTime();
    return round != null
        && round.answeredAt.values().stream().filter(at -> now - at <= withinNanos).count()
            >= Genesis.QUORUM;
  }

  /** Drops the request and the connections. A later request makes new ones. */
  @Override
  public void close() {
    round = null;
    nodes.forEach(RpcPeer::close);
    nodes = List.of();
  }

  private void begin(Round next) {
    if (seatsHaveChanged()) {
      close();
      nodes = board.get().stream().map(node -> rpc.connect(node, loop)).toList();
    }
    round = next;
    nodes.forEach(node -> ask(next, node));
  }

  private boolean seatsHaveChanged() {
    return !nodes.stream().map(RpcPeer::node).toList().equals(board.get());
  }

  private void ask(Round its, RpcPeer node) {
    if (!its.equals(round)) {
      return;
    }
    if (seatsHaveChanged()) {
      begin(new Round(its.offered, its.done));
      return;
    }
    var call =
        new MarkCall(
            subject,
            its.offered.map(mark -> new AttestedMark(mark, List.copyOf(its.signatures.values()))),
            loop.nanoTime() - its.beganAt > OVERDUE.toNanos());
    node.call(MarkCall.METHOD, call.toBytes(), TIMEOUT, result -> heard(its, node, result));
  }

  private void heard(Round its, RpcPeer node, RpcResult result) {
    if (!its.equals(round)) {
      return;
    }
    Duration pause = PAUSE;
    MarkCall.Reply reply = replyIn(result).orElse(null);
    if (reply != null) {
      HeldMark held = reply.held();
      its.answers.put(node.node(), held);
      its.answeredAt.put(node.node(), loop.nanoTime());
      if (Collections.frequency(its.answers.values(), held) >= Genesis.QUORUM
          && its.offered.filter(held::yieldsTo).isEmpty()) {
        round = null;
        its.done.accept(held);
        return;
      }
      if (reply.signature().isPresent()
          && its.signatures.put(node.node(), reply.signature().get()) == null) {
        pause = PAUSE_AFTER_SIGNING;
      }
    }
    loop.schedule(pause, () -> ask(its, node));
  }

  /**
   * The level rises only once every party knows it, and a node that does serves this call before
   * any other. So an honest node that lacks the call proves that no mark is kept.
   */
  private static Optional<MarkCall.Reply> replyIn(RpcResult result) {
    if (result.equals(RpcResult.NotDone.UNKNOWN_METHOD)) {
      return Optional.of(new MarkCall.Reply(HeldMark.NOT_KEPT, Optional.empty()));
    }
    try {
      return result instanceof RpcResult.Reply(byte[] body)
          ? Optional.of(Decoder.parse(body, MarkCall.Reply::decode))
          : Optional.empty();
    } catch (InvalidException garbled) {
      return Optional.empty();
    }
  }
}
