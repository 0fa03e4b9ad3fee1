package org.tallyway.simulator.liar;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.client.demand.BoardSubmitter;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.Reservation;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;

/** An operator that keeps reserving and sealing, and a union that keeps filing demands. */
final class Customers {
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final Duration READY_PERIOD = Duration.ofMillis(400);
  private static final Duration SILENCE = Duration.ofSeconds(1);

  private final Genesis genesis;
  private final Loop loop;
  private final int liar;
  private final BoardTransport transport;
  private final BoardApi board;
  private final BoardSubmitter<Filing> demands;
  private final Dice dice;
  private final Journal journal;
  private final Map<String, Long> waitingSinceNanos = new TreeMap<>();
  private boolean stopped;

  Customers(Cluster cluster, int liar, Dice dice, Journal journal) {
    this.liar = liar;
    this.dice = dice;
    this.journal = journal;
    genesis = cluster.deployment().genesis();
    loop = cluster.newLoop();
    Rpc rpc = cluster.network().attach("customer", Role.LOG);
    transport =
        BoardTransport.overPeerPort(
            seat -> cluster.deployment().names(Role.BOARD, 0).get(seat), rpc, loop);
    board = new BoardClient(genesis, loop, transport, dice.random());
    demands = BoardSubmitter.demands(board, loop);
  }

  void start() {
    Runnable done = await("pledge");
    loop.execute(() -> pledge(done));
    var feed = new StatusFeed(board, loop, StatusFeed.Pace.EVERY_BLOCK);
    loop.every(READY_PERIOD, () -> sayReadyIfSilent(feed));
  }

  /** A node that restarts waits for a lane that has pledged. A log says it no more often. */
  private void sayReadyIfSilent(StatusFeed feed) {
    if (feed.age().compareTo(SILENCE) >= 0) {
      board.ready(0);
    }
  }

  void stop() {
    stopped = true;
  }

  /** What has waited for the board since before that moment. */
  Optional<String> waitingSince(long nanos) {
    return waitingSinceNanos.entrySet().stream()
        .filter(each -> each.getValue() < nanos)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** A lane needs both pledges for its first window. The word of two nodes is an honest one's. */
  private void pledge(Runnable done) {
    SigningKey key = Deployment.SIGNING_KEYS.getFirst();
    var toDeliver = Signed.sign(new ComplaintItem.DeliveryPledge(0), genesis, key);
    var _ =
        board
            .askAll(BoardCalls.PLEDGE, Signed.sign(new CountsPledge(0), genesis, key))
            .thenCombine(
                board.askAll(BoardCalls.COMPLAIN, new ComplaintItem.Pledge(toDeliver)),
                (first, second) -> isConfirmedByTwo(first) && isConfirmedByTwo(second))
            .thenAccept(
                confirmed -> {
                  if (confirmed) {
                    done.run();
                    useWindow(0);
                  } else {
                    loop.schedule(RETRY, () -> pledge(done));
                  }
                });
  }

  private static boolean isConfirmedByTwo(List<Progress> replies) {
    return Collections.frequency(replies, new Progress.Confirmed()) >= 2;
  }

  private void useWindow(long window) {
    SigningKey key = Deployment.SIGNING_KEYS.getFirst();
    var reserve =
        new WindowWrite(
            List.of(),
            List.of(Signed.sign(new Reservation(0, window, Decoder.MAX_NUMBER), genesis, key)));
    var seal =
        new WindowWrite(
            List.of(
                Signed.sign(
                    new Seal(0, window, Frontier.EMPTY, CountsTree.EMPTY_ROOT), genesis, key)),
            List.of());
    write(
        "reservation",
        reserve,
        () ->
            write(
                "seal",
                seal,
                () -> {
                  if (dice.oneIn(3)) {
                    demand(window + 1);
                  }
                  armTheLiar(window + 1);
                  useWindow(window + 1);
                }));
  }

  private void write(String what, WindowWrite write, Runnable next) {
    if (!stopped) {
      Runnable done = await(what);
      repeat(
          write,
          () -> {
            done.run();
            loop.schedule(dice.millis(0, 1200), next);
          });
    }
  }

  private void repeat(WindowWrite write, Runnable confirmed) {
    var _ =
        board
            .write(write)
            .whenComplete(
                (reply, _) -> {
                  if (reply != null && reply.value().getFirst() instanceof Progress.Confirmed) {
                    confirmed.run();
                  } else {
                    loop.schedule(RETRY, () -> repeat(write, confirmed));
                  }
                });
  }

  private void demand(long sealedWindows) {
    Filing filing = newFiling(sealedWindows);
    Runnable done = await("demand " + sealedWindows);
    var open = new CompletableFuture<Void>();
    var errand =
        demands.settle(
            () -> filing,
            news -> {
              if (news.value() instanceof Progress.Open) {
                open.complete(null);
              }
            });
    var _ = open.thenRun(done).thenRun(() -> errand.cancel(false));
  }

  /** A sound item that only the liar has, and can blame an honest leader for leaving out. */
  private void armTheLiar(long sealedWindows) {
    var request = new BoardCall.Asked<>(0, List.of(newFiling(sealedWindows)));
    transport.send(liar, BoardCalls.DEMAND, BoardCalls.DEMAND.asked().toBytes(request), _ -> {});
  }

  private Filing newFiling(long sealedWindows) {
    var demand = new Demand.NthEntry(0, Hash.random(dice.random()), 1, sealedWindows);
    return Filing.byAccount(
        demand, Deployment.UNION, Decoder.MAX_NUMBER, Deployment.UNION_KEY, genesis);
  }

  private Runnable await(String what) {
    waitingSinceNanos.put(what, loop.nanoTime());
    Runnable paid = journal.owe(Promise.UNCENSORED, "a " + what);
    return () -> {
      waitingSinceNanos.remove(what);
      journal.note("confirmed a " + what.replaceAll(" .*", ""), what);
      paid.run();
    };
  }
}
