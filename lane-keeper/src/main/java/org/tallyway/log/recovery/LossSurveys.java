package org.tallyway.log.recovery;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.pack.Block;
import org.tallyway.archive.pack.ObjectRepair;
import org.tallyway.archive.window.LossSurvey;
import org.tallyway.archive.window.LossSurvey.Step.Found;
import org.tallyway.client.log.SlotRun;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Has every replica of the lane survey its losses, and puts their findings together. A survey may
 * take long, so the caller names it and asks until it has ended. Used on the replica's loop.
 */
final class LossSurveys {
  private static final RpcMethod SURVEY = RpcMethod.of("log.losses", Role.LOG);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration LONG_PAUSE = Duration.ofSeconds(5);

  /**
   * @param packedWindows how many windows the replica has only in objects. Release 0.5.0 neither
   *     sends nor reads it.
   */
  private record Surveyed(List<Loss> lines, boolean watchWasSilent, long packedWindows) {
    Set<Long> blocks() {
      return lines.stream()
          .flatMap(
              line -> line instanceof Loss.WholeBlock(long slot) ? Stream.of(slot) : Stream.empty())
          .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The runs within those blocks, or the others. */
    List<Loss.Slots> runs(boolean inBlocks) {
      Set<Long> blocks = blocks();
      return lines.stream()
          .flatMap(line -> line instanceof Loss.Slots run ? Stream.of(run) : Stream.empty())
          .filter(run -> blocks.contains(run.first() - run.first() % Block.SLOTS) == inBlocks)
          .toList();
    }
  }

  private final Lane lane;
  private final ObjectMending objects;
  private final Helpers helpers;
  private @Nullable Running running;

  LossSurveys(Lane lane, ObjectMending objects, Helpers helpers) {
    this.objects = objects;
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
                        found -> reply(request, found),
                        () -> request.decline("this replica's survey has not ended")));
  }

  CompletableFuture<WriteOffs.Findings> ofAll(WriteOffs.Survey survey) {
    Optional<Surveyed> own = own(survey);
    Map<String, CompletableFuture<Optional<Surveyed>>> asked = new TreeMap<>();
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
                    "Its leader is reading its entries, and seeks what it lacks in every store, peer and watch. Each store and peer must answer, and it waits up to 10 minutes for a watch.");
              }
              if (!SameRelease.isFinished() && !own.get().blocks().isEmpty()) {
                return new WriteOffs.Findings.TooEarly(
                    Windows.windowOf(Collections.min(own.get().blocks())));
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
   * object ends early only if none of them has packed it already. A replica calls a block lost only
   * once it has asked all the others, which may never have tried to read it.
   */
  private WriteOffs.Findings merged(Surveyed here, List<Surveyed> elsewhere) {
    List<Surveyed> all = Stream.concat(Stream.of(here), elsewhere.stream()).toList();
    List<Long> blocks = all.stream().flatMap(its -> its.blocks().stream()).distinct().toList();
    long packedByAll = all.stream().mapToLong(Surveyed::packedWindows).min().orElseThrow();
    if (blocks.stream().anyMatch(slot -> Windows.windowOf(slot) >= packedByAll)) {
      // A stopped lane applies nothing else, and a replica packs only what it has saved.
      var _ = lane.submit(new Command.WriteOff(List.of()).toBytes());
      return new WriteOffs.Findings.Differing();
    }
    List<Loss> own = here.lines();
    List<List<Loss>> others = elsewhere.stream().map(Surveyed::lines).toList();
    List<SlotRun> recent = WriteOffs.runsIn(here.runs(false));
    if (elsewhere.stream().anyMatch(its -> !WriteOffs.runsIn(its.runs(false)).equals(recent))) {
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
    Stream<Loss> slots =
        Stream.concat(
                here.runs(false).stream(), all.stream().flatMap(its -> its.runs(true).stream()))
            .distinct()
            .sorted(Comparator.comparingLong(Loss.Slots::first))
            .map(Loss.class::cast);
    return new WriteOffs.Findings.Agreed(
        Stream.of(links, ends, blocks.stream().<Loss>map(Loss.WholeBlock::new), slots)
            .flatMap(part -> part)
            .toList(),
        all.stream().anyMatch(Surveyed::watchWasSilent));
  }

  private static void reply(RpcRequest request, Surveyed found) {
    Wire known = out -> out.bool(found.watchWasSilent()).put(Loss.all(found.lines()));
    if (SameRelease.isFinished()) {
      Wire reply = out -> out.put(known).number(found.packedWindows());
      request.reply(reply.toBytes());
    } else if (found.blocks().isEmpty()) {
      request.reply(known.toBytes());
    } else {
      request.decline("entries of an object are lost, and the upgrade is not finished");
    }
  }

  private static Surveyed decode(Decoder in) {
    boolean watchWasSilent = in.bool();
    return new Surveyed(Loss.decodeAll(in), watchWasSilent, in.remaining() > 0 ? in.number() : 0);
  }

  private CompletableFuture<Optional<Surveyed>> ask(String name, WriteOffs.Survey survey) {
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

  private Optional<Surveyed> own(WriteOffs.Survey survey) {
    Optional<LaneStore> store = lane.machine().map(LaneMachine::store);
    if (store.isEmpty()) {
      return Optional.empty();
    }
    if (running == null || !running.survey.equals(survey) || !running.store.equals(store.get())) {
      running = new Running(survey, store.get());
      running.lookAtObjects();
    }
    return running.found;
  }

  private final class Running {
    final WriteOffs.Survey survey;
    final LaneStore store;
    Optional<Surveyed> found = Optional.empty();
    private final LossSurvey steps;
    private boolean watchWasSilent;

    Running(WriteOffs.Survey survey, LaneStore store) {
      this.survey = survey;
      this.store = store;
      steps = store.archive().surveyLosses(survey.fromWindow());
    }

    void lookAtObjects() {
      if (goesOn()) {
        var _ = objects.tryAll(store).thenAccept(this::looked);
      }
    }

    private void looked(List<ObjectRepair.Result> results) {
      if (results.stream().anyMatch(ObjectRepair.Result::mayBeElsewhere)) {
        helpers.loop().schedule(LONG_PAUSE, this::lookAtObjects);
      } else {
        watchWasSilent = results.stream().anyMatch(ObjectRepair.Result::watchWasSilent);
        steps.takeLost(results.stream().flatMap(result -> result.lacking().stream()).toList());
        step();
      }
    }

    private void step() {
      if (goesOn()) {
        // A read that fails in an object has named that object.
        var _ =
            helpers
                .read(store, steps::step)
                .thenAccept(
                    step ->
                        step.ifPresentOrElse(
                            this::stepped,
                            () -> helpers.loop().schedule(PAUSE, this::lookAtObjects)));
      }
    }

    private boolean goesOn() {
      if (equals(running) && lane.machine().filter(its -> its.store().equals(store)).isEmpty()) {
        running = null;
      }
      return equals(running);
    }

    private void stepped(LossSurvey.Step step) {
      switch (step) {
        case LossSurvey.Step.More _ -> step();
        case LossSurvey.Step.Seeking _ -> helpers.loop().schedule(PAUSE, this::step);
        case Found(List<Loss> lines, boolean silent) ->
            found =
                Optional.of(
                    new Surveyed(
                        lines,
                        silent || watchWasSilent,
                        store.archive().packed().saved().windows()));
      }
    }
  }
}
