package org.tallyway.simulator.cluster;

import java.time.Duration;
import java.util.function.Supplier;
import org.tallyway.board.state.Head;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.board.BoardView;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.objects.StorePlan;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.watch.Watch;

/** Places inside the nodes at which a check listens, or a test plants a defect. */
public interface Taps {
  /** Stands between a host's board client and the network. */
  default BoardTransport board(String host, BoardTransport transport) {
    return transport;
  }

  /**
   * Stands between a board node and its peer port. {@code head} is the last that it has applied.
   */
  default Rpc boardPeers(String host, Rpc rpc, Loop loop, Supplier<Head> head) {
    return rpc;
  }

  /** How long a payout may go unsent before the log leaves it to a person. */
  default Duration payoutMaxAge() {
    return PayoutRules.USUAL_MAX_AGE;
  }

  /** The size of a Raft log's files: so small that a short run fills and reuses them. */
  default int raftSegmentBytes() {
    return 16 << 10;
  }

  /** What a new process of the host runs on. */
  default Platform platform(Host host) {
    return Platform.FREE;
  }

  default Sizes sizes() {
    return Sizes.small(raftSegmentBytes());
  }

  /** Stands in place of the adapter that a gateway's process has for a bank. */
  default Bank bank(GatewayParts gateway, String name, Bank usual) {
    return usual;
  }

  /** The stores of the watches. */
  default StorePlan watchStores() {
    return StorePlan.NONE;
  }

  /** Shown each watch as it starts. */
  default void started(String host, Watch watch) {}

  /** Stands between a host's HTTP clients and the network. */
  default HttpClient http(String host, HttpClient client) {
    return client;
  }

  /** Stands between a node and its peer port. */
  default Rpc rpc(String host, Rpc rpc) {
    return rpc;
  }

  /** Stands between a gateway and its view of the board and the audit. */
  default BoardView outlook(BoardView boardView) {
    return boardView;
  }
}
