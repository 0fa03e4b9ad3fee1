package org.tallyway.log.recovery;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.window.LossSurvey;
import org.tallyway.archive.window.LossSurvey.Step.Found;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Has every replica of the lane survey its losses, and puts their findings together. A survey may
 * take long, so the caller names it and asks until it has ended. Used on the replica's loop.
 */
final class LossSurveys {
  private static final RpcMethod SURVEY = RpcMethod.of("log.losses", Role.LOG);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final Lane lane;
  private final Helpers helpers;
  private @Nullable Running running;

  LossSurveys(Lane lane, Helpers helpers) {
    this.lane = lane;
    this.helpers = helpers;
  }

  void start() {
    helpers
        .rpc()
        .serve(
            SURVEY,
            helpers.loop(),
            request ->
                own(Decoder.parse(request.body(), WriteOffs.Survey::decode))
                    .ifPresentOrElse(
                        found -> request.reply(encode(found)),
                        () -> request.decline("this replica's survey has not ended")));
  }

  CompletableFuture<WriteOffs.Findings> ofAll(WriteOffs.Survey survey) {
    Optional<Found> own = own(survey);
    Map<String, CompletableFuture<Optional<Found>>> asked = new TreeMap<>();
    helpers.peers().get().forEach(peer -> asked.put(peer, ask(peer, survey)));
    return CompletableFuture.allOf(asked.values().toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              List<String> silent =
                  asked.entrySet().stream()
                      .filter(each -> each.getValue().join().isEmpty())
                      .map(Map.Entry::getKey)
                      .toList();
              if (own.isEmpty()) {
                return new WriteOffs.Findings.Waiting(
                    "Its leader is reading its entries, and seeks what it lacks in every peer and watch. It waits up to 10 minutes for a watch.");
              }
              return silent.isEmpty()
                  ? merged(
                      own.get(),
                      asked.values().stream().flatMap(each -> each.join().stream()).toList())
                  : new WriteOffs.Findings.Waiting(
                      "It waits for %s, since every replica must have looked."
                          .formatted(String.join(" and ", silent)));
            });
  }

  /**
   * A link that any replica knows must be recorded, or the others would use a stand-in for it. An
   * object ends early only if none of them has packed it already.
   */
  private static WriteOffs.Findings merged(Found here, List<Found> elsewhere) {
    List<Loss> own = here.lines();
    List<List<Loss>> others = elsewhere.stream().map(Found::lines).toList();
    if (others.stream()
        .anyMatch(theirs -> !WriteOffs.runsIn(theirs).equals(WriteOffs.runsIn(own)))) {
      return new WriteOffs.Findings.Differing();
    }
    Stream<Loss> links =
        Stream.concat(others.stream().flatMap(List::stream), own.stream())
            .filter(line -> line instanceof Loss.Newest || line instanceof Loss.Receipt)
            .distinct();
    Stream<Loss> ends =
        own.stream()
            .filter(line -> line instanceof Loss.ObjectEnd)
            .filter(end -> others.stream().allMatch(theirs -> theirs.contains(end)));
    Stream<Loss> slots = own.stream().filter(line -> line instanceof Loss.Slots);
    return new WriteOffs.Findings.Agreed(
        Stream.of(links, ends, slots).flatMap(part -> part).toList(),
        here.watchWasSilent() || elsewhere.stream().anyMatch(Found::watchWasSilent));
  }

  private static byte[] encode(Found found) {
    Wire reply = out -> out.bool(found.watchWasSilent()).put(Loss.all(found.lines()));
    return reply.toBytes();
  }

  private static Found decode(Decoder in) {
    boolean watchWasSilent = in.bool();
    return new Found(Loss.decodeAll(in), watchWasSilent);
  }

  private CompletableFuture<Optional<Found>> ask(String name, WriteOffs.Survey survey) {
    var answer = new CompletableFuture<RpcResult>();
    RpcPeer peer = helpers.rpc().connect(name, helpers.loop());
    peer.call(SURVEY, survey.toBytes(), TIMEOUT, answer::complete);
    return answer.thenApply(
        result -> {
          peer.close();
          return result instanceof RpcResult.Reply(byte[] body)
              ? Optional.of(Decoder.parse(body, LossSurveys::decode))
              : Optional.empty();
        });
  }

  private Optional<Found> own(WriteOffs.Survey survey) {
    Optional<LaneStore> store = lane.machine().map(LaneMachine::store);
    if (store.isEmpty()) {
      return Optional.empty();
    }
    if (running == null || !running.survey.equals(survey) || !running.store.equals(store.get())) {
      running = new Running(survey, store.get());
      running.step();
    }
    return running.found;
  }

  private final class Running {
    final WriteOffs.Survey survey;
    final LaneStore store;
    Optional<Found> found = Optional.empty();
    private final LossSurvey steps;

    Running(WriteOffs.Survey survey, LaneStore store) {
      this.survey = survey;
      this.store = store;
      steps = store.archive().surveyLosses(survey.fromWindow());
    }

    void step() {
      if (equals(running) && lane.machine().filter(its -> its.store().equals(store)).isPresent()) {
        var _ = helpers.read(store, steps::step).thenAccept(this::stepped);
      } else if (equals(running)) {
        running = null;
      }
    }

    private void stepped(Optional<LossSurvey.Step> step) {
      switch (step.orElseGet(LossSurvey.Step.Seeking::new)) {
        case LossSurvey.Step.More _ -> step();
        case LossSurvey.Step.Seeking _ -> helpers.loop().schedule(PAUSE, this::step);
        case Found ended -> found = Optional.of(ended);
      }
    }
  }
}
