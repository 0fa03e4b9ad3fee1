package org.tallyway.log.brakes;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.control.LogControls;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.query.LaneAnswers;
import org.tallyway.log.query.Questions;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.rpc.RpcMethod;

/** Asks every lane's leader what a stop could not hold back. Any thread may ask. */
public record StopAnswers(Questions questions, Loop loop) {
  private static final RpcMethod NAME = RpcMethod.of("log.stops.name", Role.LOG);
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /** The leader's side. {@code search} gives nothing while it is still at work. */
  public static void serveOn(
      Leaders leaders,
      LaneAnswers answers,
      Function<String, CompletableFuture<Optional<Stop.NotHeldBack>>> search) {
    leaders.serve(
        NAME,
        request -> {
          var _ =
              search
                  .apply(Decoder.parse(request.body(), in -> in.text(in.remaining())))
                  .thenAccept(
                      left ->
                          answers.reply(
                              request,
                              out -> {
                                if (left.isPresent()) {
                                  left.get().writeFields(out);
                                }
                              }));
        });
  }

  /** It fails with a {@link Problem} unless every lane has searched its payouts in time. */
  CompletableFuture<Stop.NotHeldBack> notHeldBackBy(String stop) {
    long deadline = loop.nanoTime() + PATIENCE.toNanos();
    return Questions.all(
            IntStream.range(0, questions.search().working().count())
                .mapToObj(lane -> ask(lane, stop, deadline))
                .toList())
        .handle(
            (lanes, failure) -> {
              if (failure != null) {
                throw new Problem(
                    503,
                    LogControls.UNKNOWN,
                    "Stop "
                        + stop
                        + " stands, but a lane has yet to take back what was on its way. Send the same order again.");
              }
              return lanes.stream().reduce(Stop.NotHeldBack.NONE, Stop.NotHeldBack::plus);
            });
  }

  private CompletableFuture<Stop.NotHeldBack> ask(int lane, String stop, long deadline) {
    return questions
        .ask(lane, NAME, out -> out.text(stop))
        .thenCompose(
            reply ->
                Stop.NotHeldBack.in(reply)
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () ->
                            loop.nanoTime() - deadline < 0
                                ? ask(lane, stop, deadline)
                                : CompletableFuture.failedFuture(Questions.noLeader())));
  }
}
