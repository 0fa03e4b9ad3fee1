package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.archive.window.LossSearch;
import org.tallyway.client.log.SlotRun;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Lots;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;

/**
 * Makes a lane's record of the entries that are lost for good. A person has the losses surveyed and
 * recorded. Whoever leads then finds what follows from them, and records that too
 * (journal/writing-off-an-entry.md). Used on the replica's loop.
 */
public final class WriteOffs {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /**
   * @param name tells it from any earlier survey
   * @param fromWindow see {@link Archive#surveyLosses}
   */
  public record Survey(long name, long fromWindow) implements Wire {
    static Survey decode(Decoder in) {
      return new Survey(in.number(), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.number(name).number(fromWindow);
    }
  }

  /** How a survey of all replicas stands. */
  public sealed interface Findings {
    record Waiting(String detail) implements Findings {}

    /** Some files changed meanwhile, so it takes a new survey. */
    record Differing() implements Findings {}

    /** Entries of an object are lost, which release 0.5.0 could not read in the record. */
    record TooEarly(long window) implements Findings {}

    /** See {@link org.tallyway.archive.window.LossSurvey.Step.Found}. */
    record Agreed(List<Loss> lines, boolean watchWasSilent) implements Findings {}
  }

  /** One page of the lost entries' receipts. */
  public record Receipts(List<PublicPart> parts, Optional<Long> next) {}

  private final Lane lane;
  private final Helpers helpers;
  private final ObjectMending objects;
  private final LossSurveys surveys;
  private boolean searching;

  WriteOffs(Lane lane, Helpers helpers) {
    this.lane = lane;
    this.helpers = helpers;
    objects = new ObjectMending(lane, helpers, this::recordIfLeading);
    surveys = new LossSurveys(lane, objects, helpers);
  }

  public static List<SlotRun> runsIn(List<? extends Loss> lines) {
    List<SlotRun> runs = new ArrayList<>();
    for (Loss line : lines) {
      if (line instanceof Loss.Slots run) {
        boolean goesOn =
            !runs.isEmpty()
                && runs.getLast().window() == run.window()
                && runs.getLast().firstSlot() + runs.getLast().count() == run.first();
        long first = goesOn ? runs.removeLast().firstSlot() : run.first();
        runs.add(new SlotRun(first, Math.toIntExact(run.end() - first)));
      }
    }
    return runs;
  }

  void start() {
    objects.start();
    surveys.start();
    helpers.loop().every(PERIOD, this::review);
  }

  /** The replica's. */
  public Loop loop() {
    return helpers.loop();
  }

  /**
   * The receipts in the record's first addition from a place on, as far as the seals bear them out.
   * Empty if this replica cannot read them now.
   */
  public CompletableFuture<Optional<Receipts>> provenReceipts(long from) {
    return lane.readBook(
        book -> book.lossesFrom(from),
        (store, lot) ->
            lot.map(
                    its ->
                        new Receipts(
                            proven(store.archive(), its.getValue()), Optional.of(its.getKey() + 1)))
                .orElse(new Receipts(List.of(), Optional.empty())),
        helpers.disk());
  }

  private static List<PublicPart> proven(Archive archive, List<Loss> lines) {
    List<PublicPart> parts =
        lines.stream()
            .flatMap(
                line ->
                    line instanceof Loss.Receipt(PublicPart part)
                        ? Stream.of(part)
                        : Stream.empty())
            .toList();
    return NotFetched.each(
            parts,
            part ->
                NotFetched.unlessGivenUp(() -> archive.leafHash(part.slot()))
                    .filter(Merkle.leaf(part.leafBytes().array())::equals)
                    .map(_ -> part))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Whether entries of an object are known to be lost, and are not written off. */
  public boolean hasFoundMore(WrittenOff record) {
    return objects.lacksBlocks(record);
  }

  /** Begins the survey on each replica that has not begun it. */
  public CompletableFuture<Findings> survey(Survey survey) {
    return surveys.ofAll(survey);
  }

  /**
   * Completes with whether the record has all of them, and no restore could lose them unnoticed.
   */
  public CompletableFuture<Boolean> record(List<Loss> lines) {
    return submit(lines).thenCompose(all -> all ? lane.whenLasting() : completedFuture(false));
  }

  /** The record, with all that any leader has added. Empty unless this replica leads. */
  public CompletableFuture<Optional<WrittenOff>> current() {
    return lane.replica()
        .awaitCurrent()
        .thenComposeAsync(
            current ->
                store()
                    .filter(_ -> current)
                    .map(
                        store ->
                            helpers
                                .whenWritten(store)
                                .thenApply(_ -> Optional.of(store.archive().writtenOff())))
                    .orElse(completedFuture(Optional.empty())),
            helpers.loop());
  }

  private CompletableFuture<Boolean> submit(List<Loss> lines) {
    return lines.isEmpty()
        ? completedFuture(true)
        : lane.submitInOrder(
            Lots.of(lines).stream().map(lot -> new Command.WriteOff(lot).toBytes()).toList());
  }

  private void recordIfLeading(List<Loss> lines) {
    if (store().isPresent()) {
      var _ = submit(lines);
    }
  }

  private Optional<LaneStore> store() {
    return lane.machine().filter(_ -> lane.leadsWhole()).map(LaneMachine::store);
  }

  private void review() {
    if (!searching) {
      store()
          .filter(store -> store.archive().writtenOff().isSearching())
          .ifPresent(store -> step(store, store.archive().searchBesideLosses()));
    }
  }

  private void step(LaneStore store, LossSearch search) {
    searching = store().filter(store::equals).isPresent();
    if (searching) {
      var _ = helpers.read(store, search::step).thenAccept(step -> stepped(store, search, step));
    }
  }

  private void stepped(LaneStore store, LossSearch search, Optional<LossSearch.Step> step) {
    Runnable later = () -> helpers.loop().schedule(PERIOD, () -> step(store, search));
    // A step that meets new damage goes on only once that too is written off and packed.
    switch (step.orElseGet(LossSearch.Step.AwaitsSaves::new)) {
      case LossSearch.Step.More _ -> step(store, search);
      case LossSearch.Step.Waiting _ -> later.run();
      case LossSearch.Step.AwaitsSaves _ -> {
        // A stopped lane applies nothing else, and a replica saves only what it has applied.
        var _ = lane.submit(new Command.WriteOff(List.of()).toBytes());
        later.run();
      }
      case LossSearch.Step.Found(List<Loss> lines) -> {
        var _ =
            submit(lines)
                .thenComposeAsync(_ -> helpers.whenWritten(store), helpers.loop())
                .thenRun(() -> searching = false);
      }
    }
  }
}
