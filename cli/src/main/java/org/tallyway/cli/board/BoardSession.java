package org.tallyway.cli.board;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.BoardUnreachableException;
import org.tallyway.client.board.Canvass;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.Progress;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Level;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Request;

/** A command's line to the board. Its methods block, and end the command if the board is away. */
final class BoardSession implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);
  private static final Duration LEVEL_WAIT = Duration.ofSeconds(3);

  /** In board time. An order that has had no turn by then is signed anew. */
  private static final Duration ORDER_LIFE = Duration.ofSeconds(5);

  private final Target target;
  private final Trust trust;
  private final Network network;
  private final BoardApi board;
  private OptionalLong leastHeight;

  BoardSession(Target target) {
    this.target = target;
    Canvass found = target.canvass();
    trust = found.trust();
    leastHeight = found.height();
    network = new Network(() -> trust);
    board = BoardClient.overHttp(trust, network.loop(), network.http());
  }

  HttpClient http() {
    return network.http();
  }

  Trust trust() {
    return trust;
  }

  Loop loop() {
    return network.loop();
  }

  /** All of them, in order. */
  List<Conviction> convictions() throws InterruptedException {
    return convictionsFrom(0);
  }

  List<Conviction> convictionsFrom(long first) throws InterruptedException {
    List<Conviction> all = new ArrayList<>();
    for (long count = funds().status().convictions().size(); first + all.size() < count; ) {
      repeat(
              () -> board.convictions(first + all.size(), BoardApi.MAX_ITEMS),
              page -> !page.value().isEmpty())
          .value()
          .forEach(proven -> all.add(proven.item()));
    }
    return all;
  }

  /** The record of a window that is sealed. */
  WindowRecord sealed(int lane, long window) throws InterruptedException {
    return repeat(() -> board.windows(lane, window, 1), page -> !page.value().isEmpty())
        .value()
        .getFirst()
        .item();
  }

  BoardApi api() {
    return board;
  }

  Genesis genesis() {
    return target.trust().genesis();
  }

  /** One node could repeat old funds, so they must be as new as what two nodes have shown. */
  Certified<Funds> funds() throws InterruptedException {
    return repeat(
        () -> {
          if (leastHeight.isEmpty()) {
            leastHeight = target.canvass().height();
          }
          return leastHeight.isEmpty()
              ? CompletableFuture.failedFuture(new BoardUnreachableException("too few answered"))
              : board.status(leastHeight.getAsLong(), false).thenCompose(_ -> board.funds());
        },
        _ -> true);
  }

  /** The operator's offline account key, once shown to be this deployment's. */
  SigningKey accountKey() {
    Path file = target.party(PartyDirectory::operatorKey).operatorKey();
    SigningKey key = KeyFiles.signingKey(file);
    if (genesis()
        .account(genesis().operator().account())
        .filter(own -> own.key().equals(key.publicKey()))
        .isEmpty()) {
      throw new Failure(
          Exit.USAGE,
          file + " is not this deployment's account key",
          "Give --dir the operator's directory.");
    }
    return key;
  }

  /**
   * Gives the order that follows {@code before}, and returns the funds once it is confirmed. It
   * reports a refusal only once the order has expired, so that nobody can hand it in afterwards.
   */
  Certified<Funds> order(AccountOrder.Action action, Funds before, String ifRefused)
      throws InterruptedException {
    SigningKey key = accountKey();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    boolean dated = isAtLevel(Level.THIRD, deadline);
    for (Certified<Funds> now = funds(); System.nanoTime() - deadline < 0; ) {
      long expiresAtMs = now.status().timeMs() + ORDER_LIFE.toMillis();
      var order =
          new AccountOrder(
              before.orders(), action, dated ? OptionalLong.of(expiresAtMs) : OptionalLong.empty());
      Progress last = send(Signed.sign(order, genesis(), key));
      if (last instanceof Progress.Confirmed) {
        return funds();
      }
      if (dated) {
        // Status reads go round the nodes, so that one cannot hold this up by repeating old funds.
        now =
            repeat(
                () -> board.status(0, false).thenCompose(_ -> board.funds()),
                funds -> funds.status().timeMs() >= expiresAtMs);
        if (now.value().lastOrder().equals(Funds.hashOf(order))) {
          return now;
        }
      }
      if (last instanceof Progress.Refused(String why) && !why.equals(AccountOrder.EXPIRED)) {
        throw new Failure(Exit.REFUSED, "the board refused: " + why, ifRefused);
      }
    }
    throw unconfirmed();
  }

  /** Sends an order until it is confirmed or refused. */
  Progress send(Signed<AccountOrder> order) throws InterruptedException {
    return repeat(
            () -> board.order(order),
            reply ->
                reply.value() instanceof Progress.Refused
                    || reply.value() instanceof Progress.Confirmed)
        .value();
  }

  /** No certificate shows the level, so this takes the word of two nodes. */
  boolean isAtLevel(int least) throws InterruptedException {
    return isAtLevel(least, System.nanoTime() + PATIENCE.toNanos());
  }

  private boolean isAtLevel(int least, long deadline) throws InterruptedException {
    while (System.nanoTime() - deadline < 0) {
      Queue<Boolean> answers = new ConcurrentLinkedQueue<>();
      var twoDo = new CompletableFuture<Void>();
      var asked =
          trust.nodes(Role.BOARD).stream()
              .map(
                  node ->
                      http()
                          .send(Request.get(node.url(), "/v1/status", LEVEL_WAIT))
                          .thenApply(HttpWatch::bodyOf)
                          .thenAccept(
                              status -> {
                                answers.add(status.has("level") && status.number("level") >= least);
                                if (Collections.frequency(answers, true) >= 2) {
                                  twoDo.complete(null);
                                }
                              })
                          .exceptionally(_ -> null))
              .toArray(CompletableFuture[]::new);
      CompletableFuture.anyOf(twoDo, CompletableFuture.allOf(asked)).join();
      if (twoDo.isDone() || Collections.frequency(answers, false) >= 2) {
        return twoDo.isDone();
      }
      Thread.sleep(RETRY_PAUSE);
    }
    throw unconfirmed();
  }

  private static <T> Certified<T> repeat(
      Supplier<CompletableFuture<Certified<T>>> call, Predicate<Certified<T>> done)
      throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - deadline < 0) {
      Optional<Certified<T>> reply =
          call.get().thenApply(Optional::of).exceptionally(_ -> Optional.empty()).join();
      if (reply.isPresent() && done.test(reply.get())) {
        return reply.get();
      }
      Thread.sleep(RETRY_PAUSE);
    }
    throw unconfirmed();
  }

  private static Failure unconfirmed() {
    return new Failure(
        Exit.UNKNOWN,
        "the board confirmed nothing in " + PATIENCE.toSeconds() + " s",
        "See `tallyway status`, and check whether an order took effect before repeating it.");
  }

  @Override
  public void close() {
    network.close();
  }
}
