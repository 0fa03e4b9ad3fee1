package org.tallyway.cli.board;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;

/** A command's line to the board. Its methods block, and end the command if the board is away. */
final class BoardSession implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  private final Target target;
  private final Network network;
  private final BoardApi board;
  private OptionalLong leastHeight;

  BoardSession(Target target) {
    this.target = target;
    Canvass found = target.canvass();
    Trust trust = found.trust();
    leastHeight = found.height();
    network = new Network(() -> trust);
    board = BoardClient.overHttp(trust, network.loop(), network.http());
  }

  HttpClient http() {
    return network.http();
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

  /** Gives the order that follows {@code before}, and returns the funds once it is confirmed. */
  Certified<Funds> order(AccountOrder.Action action, Funds before, String ifRefused)
      throws InterruptedException {
    Signed<AccountOrder> order =
        Signed.sign(new AccountOrder(before.orders(), action), genesis(), accountKey());
    // One refusal proves nothing. The client asks another node after it, so two in a row do.
    var refusals = new AtomicInteger();
    Predicate<Progress> ended =
        progress ->
            refusals.updateAndGet(row -> progress instanceof Progress.Refused ? row + 1 : 0) == 2
                || progress instanceof Progress.Confirmed;
    if (repeat(() -> board.order(order), ended).value() instanceof Progress.Refused(String why)) {
      throw new Failure(Exit.REFUSED, "the board refused: " + why, ifRefused);
    }
    return funds();
  }

  private static <T> Certified<T> repeat(
      Supplier<CompletableFuture<Certified<T>>> call, Predicate<T> done)
      throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - deadline < 0) {
      Optional<Certified<T>> reply =
          call.get().thenApply(Optional::of).exceptionally(_ -> Optional.empty()).join();
      if (reply.isPresent() && done.test(reply.get().value())) {
        return reply.get();
      }
      Thread.sleep(RETRY_PAUSE);
    }
    throw new Failure(
        Exit.UNKNOWN,
        "the board confirmed nothing in " + PATIENCE.toSeconds() + " s",
        "See `tallyway status`, and check whether an order took effect before repeating it.");
  }

  @Override
  public void close() {
    network.close();
  }
}
