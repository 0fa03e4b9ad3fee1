package org.tallyway.log.brakes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.log.book.BatchCounts;
import org.tallyway.log.book.BatchIndex;
import org.tallyway.log.book.BatchRecord;
import org.tallyway.log.book.BatchStanding;
import org.tallyway.log.book.BatchStanding.Phase;
import org.tallyway.log.book.Origin;
import org.tallyway.log.clearing.Clearing;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Each lane's part of the batches. Lane 0 gives their standings one order, and the other leaders
 * take only what it has committed. They also ask it by themselves, so an approval or a cancellation
 * that dies half way is finished or undone. It runs on the loop of {@link Leaders}.
 */
public final class LaneBatches {
  /** Each takes memory in every lane, and an engine may name a new one in each request. */
  public static final int MAX_OPEN = 1000;

  /** Has a leader park what its cancelled batches had let go. */
  public static final RpcMethod PARK = RpcMethod.of("log.batches.park", Role.LOG);

  static final int FIRST_LANE = 0;

  private static final RpcMethod TELL = RpcMethod.of("log.batches.tell", Role.LOG);
  private static final RpcMethod LIST = RpcMethod.of("log.batches.list", Role.LOG);
  private static final String NOT_CURRENT = "the lane cannot vouch for its batches now";
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** An approval that has not ended after so long has died, and its batch is opened again. */
  private static final long LONGEST_CLOSING_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * One lane's part of a batch.
   *
   * @param cededBelow how many lanes it knows to take ids
   */
  record Part(BatchRecord batch, BatchSums sums, BatchCounts counts, int cededBelow)
      implements Wire {
    static Part decode(Decoder in) {
      return new Part(
          BatchRecord.decode(in),
          BatchSums.decode(in),
          BatchCounts.decode(in),
          in.number(Genesis.MAX_LANES));
    }

    BatchStanding standing() {
      return batch.standing();
    }

    @Override
    public void encode(Encoder out) {
      out.put(batch).put(sums).put(counts).number(cededBelow);
    }
  }

  /** {@code lasting} if the answer must wait until no restore could lose the standing. */
  private record News(String name, BatchStanding standing, boolean lasting) implements Wire {
    static News decode(Decoder in) {
      return new News(in.text(Origin.MAX_BATCH_BYTES), BatchStanding.decode(in), in.bool());
    }

    @Override
    public void encode(Encoder out) {
      out.text(name).put(standing).bool(lasting);
    }
  }

  private record Seen(Part part, long turns, int open) {}

  private final Lane lane;
  private final CurrentClearing clearing;
  private final Barring barring;
  private final Leaders leaders;
  private final Executor readers;
  private final Map<String, CompletableFuture<Optional<Phase>>> opening = new HashMap<>();
  private final Map<Map.Entry<String, BatchStanding>, Long> closingSince = new HashMap<>();

  /** Turns are made one at a time, since of two that race only one would count. */
  private CompletableFuture<?> lastTurn = completedFuture(true);

  public LaneBatches(Barring barring, Leaders leaders, Executor readers) {
    lane = barring.lane();
    clearing = CurrentClearing.of(barring);
    this.barring = barring;
    this.leaders = leaders;
    this.readers = readers;
    leaders.serve(TELL, this::hear);
    leaders.serve(LIST, this::list);
    leaders.loop().execute(this::review);
  }

  /**
   * Opens a batch in this lane, if it is new here, and says where it stands. That is {@code NONE}
   * if too many are open, and empty if a lane did not answer. Any thread.
   */
  public CompletableFuture<Optional<Phase>> open(String name) {
    if (clearing.ifLeading().filter(state -> state.isOpen(name)).isPresent()) {
      return completedFuture(Optional.of(Phase.OPEN));
    }
    return completedFuture(name)
        .thenComposeAsync(_ -> opening.computeIfAbsent(name, this::join), leaders.loop());
  }

  private CompletableFuture<Optional<Phase>> join(String name) {
    return tell(FIRST_LANE, name, BatchStanding.open(0))
        .thenCompose(first -> tell(lane.number(), name, first.standing()))
        .handleAsync(
            (own, _) -> {
              opening.remove(name);
              return Optional.ofNullable(own).map(part -> part.standing().phase());
            },
            leaders.loop());
  }

  /**
   * Has a lane take a standing if it is later than its own, and gives its part afterwards. It fails
   * with a {@link Problem}. Any thread.
   */
  CompletableFuture<Part> tell(int to, String name, BatchStanding standing) {
    return call(to, new News(name, standing, false));
  }

  /** Completes once no restore of a lane could lose the standings that it has now. */
  CompletableFuture<Part> whenLasting(int in, String name) {
    return call(in, new News(name, BatchStanding.NONE, true));
  }

  /** Completes once the ledger has done that, or has long been out of reach. */
  CompletableFuture<Boolean> park(int in) {
    return call(in, PARK, _ -> {}, Decoder::bool);
  }

  CompletableFuture<List<String>> openNames() {
    return call(
        FIRST_LANE,
        LIST,
        _ -> {},
        in -> in.list(in.remaining(), from -> from.text(Origin.MAX_BATCH_BYTES)));
  }

  private void list(RpcRequest request) {
    var _ =
        clearing
            .read(state -> List.copyOf(state.standings().keySet()))
            .thenAcceptAsync(
                found ->
                    found
                        .<Wire>map(names -> out -> out.list(names, Encoder::text))
                        .ifPresentOrElse(
                            names -> request.reply(names.toBytes()),
                            () -> request.decline(NOT_CURRENT)),
                leaders.loop());
  }

  private CompletableFuture<Part> call(int to, News news) {
    return call(to, TELL, news, Part::decode);
  }

  private <T> CompletableFuture<T> call(
      int to, RpcMethod method, Wire question, Function<Decoder, T> reader) {
    var answer = new CompletableFuture<T>();
    leaders.call(
        to,
        method,
        question.toBytes(),
        (result, _) -> {
          if (result instanceof RpcResult.Reply(byte[] body)) {
            answer.complete(Decoder.parse(body, reader));
          } else {
            answer.completeExceptionally(
                Problem.unavailable("Lane " + to + " does not answer. See `tallyway status`."));
          }
        });
    return answer;
  }

  private void hear(RpcRequest request) {
    News news = Decoder.parse(request.body(), News::decode);
    var _ =
        look(news.name)
            .thenComposeAsync(
                seen ->
                    seen.filter(now -> takes(news, now)).isPresent()
                        ? turn(news)
                        : completedFuture(seen),
                leaders.loop())
            .thenCompose(
                seen ->
                    news.lasting
                        ? barring.whenAllIsLasting().thenApply(lasts -> seen.filter(_ -> lasts))
                        : completedFuture(seen))
            .thenAcceptAsync(
                seen ->
                    seen.ifPresentOrElse(
                        now -> request.reply(now.part.toBytes()),
                        () -> request.decline(NOT_CURRENT)),
                leaders.loop());
  }

  /** Empty if the turn was lost, as across an election, since the old standing is no verdict. */
  private CompletableFuture<Optional<Seen>> turn(News news) {
    lastTurn =
        lastTurn
            .thenCompose(_ -> look(news.name))
            .thenCompose(
                seen ->
                    seen.filter(now -> takes(news, now)).isPresent()
                        ? clearing
                            .submit(
                                new ClearingCommand.Turn(
                                    seen.orElseThrow().turns, news.name, news.standing))
                            .thenApply(_ -> true)
                        : completedFuture(false));
    return lastTurn
        .thenCompose(_ -> look(news.name))
        .thenApply(seen -> seen.filter(now -> !takes(news, now)));
  }

  private boolean takes(News news, Seen seen) {
    BatchStanding own = seen.part.standing();
    if (lane.number() == FIRST_LANE && news.standing.phase() == Phase.APPROVED) {
      // Otherwise it has been open since it was compared.
      return own.equals(BatchStanding.closing(news.standing.turn()));
    }
    boolean tooMany =
        lane.number() == FIRST_LANE
            && news.standing.equals(BatchStanding.open(0))
            && seen.open >= MAX_OPEN;
    return news.standing.isAfter(own) && !tooMany;
  }

  /** The book is read second, since a batch that ends moves there. */
  private CompletableFuture<Optional<Seen>> look(String name) {
    return clearing
        .<Function<BatchIndex, Seen>>read(
            state -> {
              BatchRecord live = state.batch(name);
              long turns = state.turns();
              int open = state.standings().size();
              return stored -> {
                BatchRecord batch = stored.ended(name).orElse(live);
                var part =
                    new Part(
                        batch, state.sumsOf(batch), stored.counts(name), lane.cession().below());
                return new Seen(part, turns, open);
              };
            })
        .thenCompose(
            rest ->
                rest.isEmpty()
                    ? completedFuture(Optional.empty())
                    : lane.readBook(
                        book -> rest.get().apply(book.batches()), (_, seen) -> seen, readers));
  }

  private void review() {
    Optional<Clearing> state = clearing.ifLeading().filter(own -> own.turns() > 0);
    Map<String, BatchStanding> standings = state.map(Clearing::standings).orElseGet(TreeMap::new);
    closingSince.keySet().retainAll(standings.entrySet());
    CompletableFuture<?> done =
        state.isEmpty() || lane.number() == FIRST_LANE
            ? inTurn(standings, this::reopenIfAbandoned)
            : copyFirstLane(standings);
    var _ =
        done.whenCompleteAsync(
            (_, _) -> leaders.loop().schedule(PERIOD, this::review), leaders.loop());
  }

  private CompletableFuture<?> reopenIfAbandoned(String name, BatchStanding standing) {
    long now = leaders.loop().nanoTime();
    return standing.phase() == Phase.CLOSING
            && now - closingSince.computeIfAbsent(Map.entry(name, standing), _ -> now)
                > LONGEST_CLOSING_NANOS
        ? tell(FIRST_LANE, name, BatchStanding.open(standing.turn() + 1))
        : completedFuture(true);
  }

  /** It tells its own standing too, since a restore may have set lane 0 back. */
  private CompletableFuture<?> copyFirstLane(Map<String, BatchStanding> standings) {
    return lane.readBook(book -> book.batches().unfinished(), (_, ended) -> ended, readers)
        .thenCompose(
            ended -> {
              ended
                  .orElse(List.of())
                  .forEach(batch -> standings.put(batch.name(), batch.standing()));
              return inTurn(
                  standings,
                  (name, own) ->
                      tell(
                              FIRST_LANE,
                              name,
                              own.phase() == Phase.APPROVED ? BatchStanding.NONE : own)
                          .thenCompose(
                              first ->
                                  first.standing().isAfter(own)
                                      ? tell(lane.number(), name, first.standing())
                                      : completedFuture(first)));
            });
  }

  private CompletableFuture<?> inTurn(
      Map<String, BatchStanding> standings,
      BiFunction<String, BatchStanding, CompletableFuture<?>> work) {
    CompletableFuture<?> done = completedFuture(true);
    for (var each : standings.entrySet()) {
      done = done.thenComposeAsync(_ -> work.apply(each.getKey(), each.getValue()), leaders.loop());
    }
    return done;
  }
}
