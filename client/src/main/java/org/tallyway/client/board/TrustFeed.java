package org.tallyway.client.board;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Retirements;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;

/**
 * Keeps a trust file up to date with the board's amendments, and so with new lanes, shards, banks,
 * seats and addresses, and with retired certificates. Any thread may call {@link #get}.
 */
public final class TrustFeed implements Supplier<Trust> {
  private static final System.Logger LOG = System.getLogger(TrustFeed.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final int POLLS_PER_RETIREMENT_READ = 4;
  private static final int POLLS_PER_READ_IN_DOZE = 8;

  private final Loop loop;
  private final BoardClient board;
  private final List<Consumer<Trust>> listeners = new CopyOnWriteArrayList<>();
  private final RetirementCalls retirementCalls;
  private final Supplier<Trust> addresses;
  private Consumer<Retirements> onRetirement = _ -> {};
  private Retirements retirements = Retirements.NONE;
  private IntConsumer onFailure = _ -> {};
  private final AtomicInteger failures = new AtomicInteger();
  private BooleanSupplier dozes = () -> false;
  private int polls;
  private int pollsInDoze;
  private volatile Trust trust;
  private boolean complained;

  /** Asks nothing yet. */
  public TrustFeed(Trust known, Loop loop) {
    this.loop = loop;
    trust = known;
    addresses = this;
    HttpClient http = HttpClient.open(loop, HttpClient.Settings.forNodes(this));
    board = BoardClient.overHttp(this, loop, http);
    retirementCalls = new RetirementCalls(http);
  }

  /** For a node, whose own trust may also change by its file. */
  public TrustFeed(Trust known, Loop loop, Supplier<Trust> addresses, HttpClient http) {
    this.loop = loop;
    trust = known;
    this.addresses = addresses;
    board = BoardClient.overHttp(addresses, loop, http);
    retirementCalls = new RetirementCalls(http);
  }

  @Override
  public Trust get() {
    return trust;
  }

  /** The board, at whichever nodes hold its seats. */
  public BoardClient board() {
    return board;
  }

  /** The listener runs on the loop. */
  public void onChange(Consumer<Trust> listener) {
    listeners.add(listener);
  }

  /** The listener runs on the loop, with all that are known. Set it before the first poll. */
  public void onRetirement(Consumer<Retirements> listener) {
    onRetirement = listener;
  }

  /** The listener is told how many polls in a row have failed. Set it before the first poll. */
  public void onFailure(IntConsumer listener) {
    onFailure = listener;
  }

  /** While this holds, amendments are read only every 4 s. Set it before the first poll. */
  public void dozeWhile(BooleanSupplier idle) {
    dozes = idle;
  }

  /** Asks the board twice a second from half a second on, until the loop stops. */
  public void follow() {
    loop.dispatch(() -> loop.schedule(PAUSE, this::poll));
  }

  public void poll() {
    loop.dispatch(this::askForRetirements);
    if (dozes.getAsBoolean() && ++pollsInDoze % POLLS_PER_READ_IN_DOZE != 0) {
      follow();
      return;
    }
    catchUp()
        .whenComplete(
            (_, failure) -> {
              follow();
              if (failure == null) {
                failures.set(0);
              } else {
                complainOnce(failure);
                onFailure.accept(failures.incrementAndGet());
              }
            });
  }

  /**
   * Completes with the trust after every amendment under a recent certificate, or fails if the
   * board cannot be reached or the trust file's amendments are not the board's.
   */
  public CompletableFuture<Trust> catchUp() {
    return board.amendments(trust.charter().amendments().size()).thenCompose(this::take);
  }

  /** As {@link #catchUp}, but it blocks, and is false if the board is out of reach. */
  public boolean tryToCatchUp() {
    try {
      var _ = catchUp().join();
      return true;
    } catch (CompletionException failed) {
      if (failed.getCause() instanceof BoardUnreachableException) {
        return false;
      }
      throw new ConfigException(
          "the trust file",
          String.valueOf(Objects.requireNonNullElse(failed.getCause(), failed).getMessage()),
          "Get a fresh copy, or the one from the founding.");
    }
  }

  /** The trust after a verified page of amendments. Refuses a page of another board's. */
  static Trust amended(Trust before, Certified<List<Proven<Enacted>>> page) {
    Trust after = before.amendedBy(page.value().stream().map(Proven::item).toList());
    TreeHead certified = page.status().amendments().list();
    TreeHead known = after.charter().summary().list();
    require(
        known.size() != certified.size() || known.equals(certified),
        "its amendments are not those of the board");
    return after;
  }

  private CompletableFuture<Trust> take(Certified<List<Proven<Enacted>>> page) {
    Trust before = trust;
    Trust after = amended(before, page);
    if (!after.charter().equals(before.charter())) {
      trust = after;
      listeners.forEach(listener -> listener.accept(after));
    }
    return after.charter().amendments().size() < page.status().amendments().count()
        ? catchUp()
        : CompletableFuture.completedFuture(after);
  }

  /** Of each board node in turn, since one could leave a retirement out. */
  private void askForRetirements() {
    int poll = polls++;
    if (poll % POLLS_PER_RETIREMENT_READ == 0) {
      List<Node> nodes = addresses.get().nodes(Role.BOARD);
      var _ =
          retirementCalls
              .read(nodes.get(Math.floorMod(poll / POLLS_PER_RETIREMENT_READ, nodes.size())))
              .thenAcceptAsync(this::takeRetirements, loop);
    }
  }

  private void takeRetirements(Retirements heard) {
    Retirements all = retirements.with(heard, trust);
    if (!all.equals(retirements)) {
      retirements = all;
      trust = all.applyTo(trust);
      onRetirement.accept(all);
      listeners.forEach(listener -> listener.accept(trust));
    }
  }

  private void complainOnce(Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (!complained && !(cause instanceof BoardUnreachableException)) {
      complained = true;
      LOG.log(
          System.Logger.Level.ERROR,
          "Cannot bring the trust file up to date: " + cause.getMessage());
    }
  }
}
