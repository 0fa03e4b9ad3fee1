package org.tallyway.client.board;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Puts one bid to every board node. No certificate covers the replies, so the commonest counts, if
 * two nodes gave it. A confirmation that is the only reply counts too, since a lane that can reach
 * one node must be able to seal.
 */
final class TenurePoll {
  private final CompletableFuture<Progress> verdict = new CompletableFuture<>();
  private final List<Progress> replies = new ArrayList<>();
  private int silent = Genesis.PARTIES;

  private TenurePoll() {}

  /** Call it on the loop. */
  static CompletableFuture<Progress> run(
      Signed<TenureBid> bid, BoardTransport transport, Loop loop) {
    var poll = new TenurePoll();
    byte[] request = BoardCalls.TENURE.asked().toBytes(new BoardCall.Asked<>(0, bid));
    for (int node = 0; node < Genesis.PARTIES; node++) {
      transport.send(node, BoardCalls.TENURE, request, poll::heard);
    }
    loop.schedule(BoardCalls.TENURE.patience(), poll::close);
    return poll.verdict;
  }

  private void heard(RpcResult result) {
    read(result).ifPresent(replies::add);
    silent--;
    if (silent == 0 || commonest().filter(reply -> votesFor(reply) >= Genesis.QUORUM).isPresent()) {
      close();
    }
  }

  private void close() {
    commonest()
        .map(reply -> isBelieved(reply) ? reply : new Progress.Overloaded())
        .ifPresentOrElse(
            verdict::complete,
            () -> verdict.completeExceptionally(new BoardUnreachableException("no node answered")));
  }

  private boolean isBelieved(Progress reply) {
    return votesFor(reply) > 1 || replies.equals(List.of(new Progress.Confirmed()));
  }

  private Optional<Progress> commonest() {
    return replies.stream().max(Comparator.comparingLong(this::votesFor));
  }

  private long votesFor(Progress reply) {
    return replies.stream().filter(other -> other.getClass() == reply.getClass()).count();
  }

  private static Optional<Progress> read(RpcResult result) {
    try {
      return result instanceof RpcResult.Reply(byte[] body)
          ? Optional.of(BoardCalls.TENURE.answered().parse(body).value())
          : Optional.empty();
    } catch (InvalidException garbled) {
      return Optional.empty();
    }
  }
}
