package org.tallyway.runtime.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Shares;
import org.tallyway.runtime.flow.Turns;

/**
 * Requests that wait for a few threads. Each caller has a share of the places and of the threads'
 * time. Any thread may use it.
 */
public final class RequestQueue {
  /** The request bytes in hand: one largest request, and some more. */
  private static final int MAX_BYTES = 24 << 20;

  /** The least that a request counts as, which bounds their number. */
  private static final int LEAST_BYTES = 8 << 10;

  /** A request takes several times its bytes once it is read. */
  private static final int SWELLING = 4;

  /** A guess at a request's time. A slot takes 100 bytes, and is proved in about 12 µs. */
  private static final long NANOS_PER_BYTE = 125;

  private static final long LEAST_NANOS = 50_000;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Shares places = new Shares(MAX_BYTES, PATIENCE);
  private final Turns turns;

  /** At most {@code atOnce} requests are worked on. */
  public RequestQueue(Executor threads, int atOnce) {
    turns = new Turns(threads, atOnce);
  }

  /** A handler that waits its turn, and then runs on these threads. */
  public Consumer<Exchange> running(Consumer<Exchange> handler) {
    return exchange ->
        start(
            exchange,
            done -> {
              exchange.guard(() -> handler.accept(exchange));
              done.run();
            });
  }

  /** A handler that waits its turn, and keeps it until it has answered. */
  public Consumer<Exchange> untilAnswered(Consumer<Exchange> handler) {
    return exchange ->
        start(
            exchange,
            done -> {
              var answered = new AtomicBoolean();
              Exchange watched =
                  exchange.amending(
                      response -> {
                        if (!answered.getAndSet(true)) {
                          exchange.loop().execute(done);
                        }
                        return response;
                      });
              watched.guard(() -> handler.accept(watched));
            });
  }

  /**
   * Queues a request whose work calls back once it is done, or throws the 429. A caller's routes
   * take turns too, so that its long requests do not hold up its short ones.
   */
  public void start(Exchange exchange, Consumer<Runnable> work) {
    Place place =
        enter(
            exchange.requester().name() + " " + exchange.routeName(),
            SWELLING * exchange.body().length,
            exchange.loop(),
            exchange::isAbandoned,
            () -> exchange.respond(Problem.overloaded().response()));
    place.queue(
        done -> {
          place.pin();
          work.accept(
              () -> {
                place.leave();
                done.run();
              });
        });
  }

  /**
   * Gives a request a place, or throws the 429.
   *
   * @param bytes the memory that it takes until it leaves
   * @param abandoned once it says so, the request is evicted before its next step
   * @param evicted must refuse the request, whose further steps will not run
   */
  public Place enter(
      String caller, int bytes, Loop clock, BooleanSupplier abandoned, Runnable evicted) {
    var place = new Place(caller, bytes, clock, abandoned, evicted);
    if (!place.holding.resize(Math.clamp(bytes, LEAST_BYTES, MAX_BYTES))) {
      throw Problem.overloaded();
    }
    return place;
  }

  /** Runs steps in a caller's turns, for requests whose places are pinned. */
  public Executor turnsOf(String caller, Loop clock) {
    return step -> turns.queue(caller, LEAST_NANOS, clock::nanoTime, atOnce(step));
  }

  private static Consumer<Runnable> atOnce(Runnable step) {
    return done -> {
      step.run();
      done.run();
    };
  }

  /** One request's place. It runs the request's steps in its caller's turns. */
  public final class Place implements Executor {
    private final String caller;
    private final Loop clock;
    private final Shares.Holding holding;
    private final BooleanSupplier abandoned;
    private final Runnable evicted;
    private final List<Turns.Job> steps = new ArrayList<>(1);
    private volatile long expectedNanos;
    private volatile boolean gone;

    private Place(
        String caller, int bytes, Loop clock, BooleanSupplier abandoned, Runnable evicted) {
      this.caller = caller;
      this.clock = clock;
      expectedNanos = LEAST_NANOS + bytes * NANOS_PER_BYTE;
      this.abandoned = abandoned;
      this.evicted = evicted;
      holding = places.open(caller, clock::nanoTime, this::evict);
    }

    private void evict() {
      gone = true;
      withdraw();
      evicted.run();
    }

    @Override
    public void execute(Runnable step) {
      queue(atOnce(step));
    }

    /** Keeps the place from eviction. */
    public void pin() {
      holding.pin();
    }

    public void leave() {
      holding.release();
    }

    private void queue(Consumer<Runnable> step) {
      long expected = expectedNanos;
      expectedNanos = LEAST_NANOS;
      Turns.Job job =
          turns.queue(
              caller,
              expected,
              clock::nanoTime,
              done -> {
                if (!gone && abandoned.getAsBoolean()) {
                  leave();
                  evict();
                }
                if (gone) {
                  done.run();
                } else {
                  step.accept(done);
                }
              });
      synchronized (this) {
        steps.add(job);
      }
      if (gone) {
        withdraw();
      }
    }

    private synchronized void withdraw() {
      steps.forEach(Turns.Job::withdraw);
      steps.clear();
    }
  }
}
