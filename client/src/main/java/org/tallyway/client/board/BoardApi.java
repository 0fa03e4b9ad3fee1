package org.tallyway.client.board;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.window.WindowRecord;

/**
 * Everything that can be asked of the board. Every call is safe to repeat.
 *
 * <p>Any thread may call. Futures complete on the client's loop, with a certificate and proofs that
 * are already verified, or fail with {@link BoardUnreachableException}. No reply is from a lower
 * height than one that this client had received before the call.
 */
public interface BoardApi {
  /** The most items in one call, and in one page. */
  int MAX_ITEMS = 1000;

  /**
   * The status, waiting briefly for it to reach {@code leastHeight}. To follow it, use {@link
   * StatusFeed}. The value is each lane's checkpoint note if asked for, and otherwise empty.
   */
  CompletableFuture<Certified<List<String>>> status(long leastHeight, boolean withCheckpoints);

  /** Balances, the bond, and the next order's sequence number. */
  CompletableFuture<Certified<Funds>> funds();

  /** Up to {@code max} sealed windows from {@code from} on; none if that one is not sealed. */
  CompletableFuture<Certified<List<Proven<WindowRecord>>>> windows(int lane, long from, int max);

  /** Up to {@code max} convictions from index {@code from} on. */
  CompletableFuture<Certified<List<Proven<Conviction>>>> convictions(long from, int max);

  /**
   * Open demands, oldest first, from {@code cursor} on. Start at 0, go on from the page's {@code
   * next}, and start at 0 again now and then to find those whose answers were lost.
   */
  CompletableFuture<Certified<OpenDemands>> openDemands(long cursor, int max);

  /**
   * Seals and reserves, over the peer port only, and waits briefly for the certificate. Send all
   * that the status does not show yet. The results are the seals' and then the reservations'.
   */
  CompletableFuture<Certified<List<Progress>>> write(WindowWrite write);

  /**
   * Has the board record a lane's tenure, over the peer port only. It is refused if a copy of the
   * lane has gone ahead. One node alone settles that only with four parties' signatures.
   */
  default CompletableFuture<Progress> tenure(Signed<TenureBid> bid) {
    return CompletableFuture.failedFuture(new BoardUnreachableException("only a log may bid"));
  }

  /**
   * A tenure of the lane that four parties have signed, over the peer port only. It is the newest,
   * unless the node that answered lags or lies. It is empty below the fourth level, and with no
   * answer.
   */
  default CompletableFuture<Optional<Tenure>> tenureOf(int lane) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Has the board record a lane's pledge, over the peer port only. The result is one node's word.
   */
  default CompletableFuture<Progress> pledge(Signed<CountsPledge> pledge) {
    return CompletableFuture.failedFuture(new BoardUnreachableException("only a log may pledge"));
  }

  /**
   * The word of the node in one seat, which nothing here checks. It is empty if none comes, and
   * never fails.
   */
  default <Q, R> CompletableFuture<Optional<R>> askParty(
      int seat, BoardCall<Q, R> call, Q request) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** The same of every node. It gives the replies that came. */
  default <Q, R> CompletableFuture<List<R>> askAll(BoardCall<Q, R> call, Q request) {
    List<CompletableFuture<Optional<R>>> asked =
        IntStream.range(0, Genesis.PARTIES)
            .mapToObj(seat -> askParty(seat, call, request))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(_ -> asked.stream().flatMap(reply -> reply.join().stream()).toList());
  }

  /** A lane's reach, if at least two nodes tell it. */
  default CompletableFuture<Optional<ReachReport>> reach(int lane) {
    return askAll(BoardCalls.REACH, lane).thenApply(ReachReport::agreed);
  }

  /**
   * Tells every node that a lane can seal, which ends its wait after a full stop. Peer port only.
   */
  default void ready(int lane) {}

  /**
   * Gives an account order, and waits briefly for the certified funds to show it. A refusal is one
   * node's word.
   */
  CompletableFuture<Certified<Progress>> order(Signed<AccountOrder> order);

  /**
   * Files demands, or tells how they stand. Repeat until each is answered, convicted or refused:
   * one that is only queued can be lost. Repeating an overdue one convicts the operator.
   */
  CompletableFuture<Certified<List<Progress>>> demand(List<Filing> filings);

  /** Queues answers. They count once their demands leave {@link #openDemands}. */
  CompletableFuture<Certified<List<Progress>>> answer(List<DemandAnswer> answers);

  /** Files evidence, and waits a few seconds for the convictions. Repeat what is still queued. */
  CompletableFuture<Certified<List<Progress>>> report(List<Report> reports);
}
