package org.tallyway.simulator.clients;

import java.time.Duration;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.runtime.Loop;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;

/**
 * Holds the operator's account key. It posts a new bond after a slash, and may rotate the signing
 * key.
 */
public final class Treasurer {
  private static final String HOST = "treasurer";
  private static final Duration PERIOD = Duration.ofMillis(500);

  private final Genesis genesis;
  private final Journal journal;
  private final BoardApi board;

  public Treasurer(Cluster cluster, Journal journal) {
    this.journal = journal;
    genesis = cluster.deployment().genesis();
    Loop loop = cluster.newLoop();
    board = cluster.board(HOST, loop);
    // No partition hides the board from this host, so through it the referee sees board time pass.
    var feed = new StatusFeed(board, loop, StatusFeed.Pace.EVERY_BLOCK);
    loop.every(
        PERIOD,
        () ->
            feed.latest()
                .map(StatusFeed.Reading::status)
                .filter(Treasurer::needsBond)
                .ifPresent(_ -> order(new AccountOrder.PostBond(Deployment.BOND))));
  }

  /** Tries once to move on to one of the keys that the log nodes hold. */
  public void rotateKey(Status status) {
    int next = status.keys().terms().size();
    if (next < Deployment.SIGNING_KEYS.size()) {
      order(new AccountOrder.RotateKey(Deployment.SIGNING_KEYS.get(next).publicKey()));
    }
  }

  private static boolean needsBond(Status status) {
    return status.standing() == Standing.SUSPENDED
        && status.lanes().stream().allMatch(lane -> lane.open().isEmpty());
  }

  private void order(AccountOrder.Action action) {
    board
        .funds()
        .thenCompose(
            funds ->
                board.order(
                    Signed.sign(
                        new AccountOrder(funds.value().orders(), action),
                        genesis,
                        Deployment.OPERATOR_KEY)))
        .thenAccept(
            reply -> journal.note("order " + action.getClass().getSimpleName(), reply.value()));
  }
}
