package org.tallyway.log.brakes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.client.brakes.HourUsed;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.clearing.HourlySpend;
import org.tallyway.log.clearing.HourlySpend.Counts;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.query.Questions;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Gives an added lane its share of the hourly limits. Each earlier lane first makes room for it,
 * and then says what it has spent. It runs on the loop of {@link Leaders}.
 */
public record LimitShares(CurrentClearing clearing, WorkingLanes working, Leaders leaders) {
  private static final RpcMethod SHARE = RpcMethod.of("log.limits.share", Role.LOG);
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** Lanes that are added together get their shares in turn. */
  private static final Duration PERIOD_WITHOUT_SHARE = Duration.ofMillis(50);

  /** Keeps a command under 1 MiB. */
  private static final int MINUTES_IN_COMMAND = 10_000;

  public void start() {
    leaders.serve(SHARE, this::tellSpend);
    leaders.loop().execute(this::review);
  }

  private void review() {
    int number = clearing.lane().number();
    int added = working.added();
    int sharing = clearing.ifLeading().map(state -> state.spend().lanes()).orElse(added);
    CompletableFuture<?> done = completedFuture(true);
    if (sharing == 0 && added > number) {
      done = inherit(0, number + 1);
    } else if (sharing > 0 && sharing < added) {
      // Also when a restore has made it forget a lane for which it had made room.
      done = shareAmong(added);
    }
    var _ =
        done.whenCompleteAsync(
            (_, _) ->
                leaders.loop().schedule(sharing == 0 ? PERIOD_WITHOUT_SHARE : PERIOD, this::review),
            leaders.loop());
  }

  private CompletableFuture<?> inherit(int from, int lanes) {
    if (from == lanes - 1) {
      return shareAmong(lanes);
    }
    return countsOf(from, lanes)
        .thenCompose(
            counts -> counts.map(its -> take(its.minutes())).orElse(completedFuture(false)))
        .thenCompose(
            taken ->
                taken ? inherit(from + 1, lanes).thenApply(_ -> true) : completedFuture(false));
  }

  /** Empty unless every lane answers. Any thread may ask. */
  CompletableFuture<Optional<List<HourUsed>>> used(long nowMs) {
    return Questions.all(
            IntStream.range(0, working.count()).mapToObj(lane -> countsOf(lane, 0)).toList())
        .thenApply(
            all ->
                Optional.of(all.stream().flatMap(Optional::stream).toList())
                    .filter(heard -> heard.size() == all.size())
                    .map(heard -> HourlySpend.fullest(heard, nowMs)));
  }

  /** Empty unless that lane has made room for so many. */
  private CompletableFuture<Optional<Counts>> countsOf(int lane, int lanes) {
    var heard = new CompletableFuture<RpcResult>();
    Wire question = out -> out.number(lanes);
    leaders.call(lane, SHARE, question.toBytes(), (result, _) -> heard.complete(result));
    return heard.thenApply(
        result ->
            result instanceof RpcResult.Reply(byte[] body)
                ? Optional.of(Decoder.parse(body, Counts::decode))
                : Optional.empty());
  }

  private CompletableFuture<Boolean> take(List<HourlySpend.Minute> minutes) {
    int now = Math.min(minutes.size(), MINUTES_IN_COMMAND);
    return now == 0
        ? completedFuture(true)
        : raiseTo(new Counts(0, minutes.subList(0, now)))
            .thenCompose(
                applied ->
                    applied ? take(minutes.subList(now, minutes.size())) : completedFuture(false));
  }

  private CompletableFuture<Boolean> shareAmong(int lanes) {
    return clearing
        .read(_ -> lanes)
        .thenCompose(
            whole ->
                whole.isEmpty() ? completedFuture(false) : raiseTo(new Counts(lanes, List.of())));
  }

  private CompletableFuture<Boolean> raiseTo(Counts counts) {
    return clearing
        .lane()
        .amountCipher()
        .map(cipher -> clearing.submit(ClearingCommand.Result.of(counts, cipher)))
        .orElse(completedFuture(false));
  }

  /** Its own review makes the room, as soon as it hears of the added lane. */
  private void tellSpend(RpcRequest request) {
    int lanes = Decoder.parse(request.body(), in -> in.number(Genesis.MAX_LANES));
    var _ =
        clearing
            .read(state -> state.spend().all())
            .thenAcceptAsync(
                counts ->
                    counts
                        .filter(own -> own.lanes() >= lanes)
                        .ifPresentOrElse(
                            own -> request.reply(own.toBytes()),
                            () -> request.decline("the lane has yet to make room")),
                leaders.loop());
  }
}
