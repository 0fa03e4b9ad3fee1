package org.tallyway.log.intake;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.dispatch.Payable;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdState;
import org.tallyway.log.ids.Moment;
import org.tallyway.log.ids.Placement;
import org.tallyway.log.lanes.EarlierLanes;
import org.tallyway.log.link.EarlierRefusals;
import org.tallyway.log.link.Gate;
import org.tallyway.log.link.RowsToHold;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Cession;
import org.tallyway.log.state.Fate;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Terms;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.windows.Obstacle;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;

/**
 * The one way to a slot: some rows of one call, at their lane's leader. A row is found to be new,
 * known or hindered, and goes on with the others of its kind, so that none waits for another. Each
 * row, and its place in the arrays, is with one thread at a time.
 */
final class Round {
  /** What a lane has for all of its rounds. */
  record World(
      Lane lane,
      Operator operator,
      Gate gate,
      EarlierLanes earlier,
      Screening screening,
      EarlierRefusals refusals,
      RowsToHold toHold,
      Sequencer sequencer,
      Departures departures,
      Repeats repeats) {}

  private final World world;
  private final Call call;
  private final Replies replies;

  /** Encrypts and signs. It is not the replica's loop. */
  private final Executor thread;

  private final long began;
  private final List<IdKey> ids;
  private final Screening.@Nullable Verdict[] verdicts;
  private final @Nullable Encrypted[] encrypted;
  private final AtomicBoolean startedAgain = new AtomicBoolean();

  Round(World world, Call call, Executor thread) {
    this.world = world;
    this.call = call;
    this.thread = thread;
    replies = new Replies(call);
    began = call.loop().nanoTime();
    ids = new ArrayList<>(call.rows().size());
    verdicts = new Screening.Verdict[call.rows().size()];
    encrypted = new Encrypted[call.rows().size()];
  }

  /** Call it on the round's thread. */
  void start() {
    List<Hash> hashes = new ArrayList<>(verdicts.length);
    for (Decision row : call.rows()) {
      hashes.add(Decision.hashOfId(row.id()));
      ids.add(IdKey.of(hashes.getLast()));
    }
    var rows = new BitSet();
    rows.set(0, verdicts.length);
    after(
        world.earlier().claimsOn(hashes),
        claims -> {
          if (claims.isEmpty()) {
            answer(rows, NoReceiptResults::noLeader);
            return;
          }
          // An added lane takes only the ids that no earlier lane holds, or ever will.
          answerEach(
              take(rows, row -> claims.get().get(row).isPresent()),
              row ->
                  NoReceiptResults.elsewhere(
                      idOf(row), claims.get().get(row).orElseThrow().lane()));
          screen(rows);
        });
  }

  private void screen(BitSet rows) {
    if (!rows.isEmpty()) {
      after(world.screening().inquire(call), facts -> screen(rows, facts));
    }
  }

  private void screen(BitSet rows, Screening.Facts facts) {
    LaneMachine machine = world.lane().machine().orElse(null);
    if (machine == null) {
      answer(rows, NoReceiptResults::noLeader);
      return;
    }
    Terms terms = machine.terms();
    Banks banks = world.operator().banksNow();
    answer(
        take(rows, row -> Screening.isAwaited(call.rows().get(row).bank(), terms, banks)),
        NoReceiptResults::bankAwaited);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      verdicts[row] = Screening.judge(call.rows().get(row), terms, banks, facts);
      encrypted[row] = encrypt(row, verdict(row).spelt());
    }
    withhold(
        take(rows, row -> verdict(row).hindrance().isPresent()),
        terms,
        free -> refuse(free, terms, banks));
    sift(machine.store(), rows);
  }

  private void refuse(BitSet rows, Terms terms, Banks banks) {
    IntFunction<DecisionResult> why = row -> verdict(row).hindrance().orElseThrow();
    BitSet forTerms = take(rows, row -> Screening.isRefusedForTerms(verdict(row), terms, banks));
    answerEach(rows, why);
    after(
        world
            .refusals()
            .note(forTerms.stream().mapToObj(row -> verdict(row).spelt()).toList(), terms),
        noted -> answerEach(forTerms, noted ? why : row -> NoReceiptResults.noLeader(idOf(row))));
  }

  private Encrypted encrypt(int row, Decision spelt) {
    return Encrypted.of(
        spelt,
        ids.get(row),
        verdict(row).key(),
        call.step().purpose(),
        call.priority(),
        call.origin());
  }

  /** Memory shows nearly every new id to be free. Only the others are looked up. */
  private void sift(LaneStore store, BitSet rows) {
    if (!rows.isEmpty()) {
      int[] places = placesOf(rows);
      after(
          store.ids().sift(idsAt(places), store.fetchers()),
          sifted -> {
            var suspects = new BitSet();
            sifted.suspects().stream().forEach(i -> suspects.set(places[i]));
            rows.andNot(suspects);
            sequence(store, rows, sifted.at());
            lookUp(store, suspects, (free, lookedUp) -> sequence(store, free, lookedUp));
          });
    }
  }

  private void sequence(LaneStore store, BitSet rows, Moment lookedUp) {
    if (rows.isEmpty()) {
      return;
    }
    int[] places = placesOf(rows);
    // A batch's rows are judged as they are released.
    boolean direct = call.origin().batch().isEmpty();
    after(
        world
            .toHold()
            .among(direct ? places.length : 0, i -> Optional.of(verdict(places[i]).spelt())),
        found -> {
          // Without the key for amounts, the command could not say that a row must wait.
          if (!found.held().isEmpty() && world.lane().amountCipher().isEmpty()) {
            answer(rows, NoReceiptResults::noLeader);
            return;
          }
          if (!found.unknown().isEmpty()) {
            answer(
                take(rows, row -> found.unknown().get(Arrays.binarySearch(places, row))),
                world.lane().leadsWhole()
                    ? NoReceiptResults::unchecked
                    : NoReceiptResults::noLeader);
          }
          var held = new BitSet(0);
          found.held().stream().forEach(i -> held.set(places[i]));
          if (!rows.isEmpty()) {
            offer(store, rows, lookedUp, held);
          }
        });
  }

  private void offer(LaneStore store, BitSet rows, Moment lookedUp, BitSet held) {
    int[] places = placesOf(rows);
    var bytes = new Rows(places.length);
    Stops stops = world.lane().machine().map(machine -> machine.clearing().stops()).orElse(null);
    if (stops == null) {
      answer(rows, NoReceiptResults::noLeader);
      return;
    }

    for (int row : places) {
      bytes.add(
          held.get(row) || stops.cover(verdict(row).spelt(), world.gate().clock())
              ? encrypted(row).asStopped()
              : encrypted(row));
    }
    Consumer<Sequencer.Ending> ended =
        ending -> {
          switch (ending) {
            case Sequencer.Ending.Applied(var fates) when call.step().pays() ->
                world.departures().add(call, thread, places.length, () -> placed(places, fates));
            case Sequencer.Ending.Applied(var fates) -> thread.execute(() -> placed(places, fates));
            case Sequencer.Ending.Blocked _ -> lookUpAfresh(rows, blocked());
            case Sequencer.Ending.Failed(var setback) -> answer(rows, setback);
            case Sequencer.Ending.Stale(LaneStore now) ->
                now.whenWritten(() -> thread.execute(() -> sift(now, rows)));
            case Sequencer.Ending.Unfit(var sorted, Terms terms) -> {
              withhold(
                  take(rows, row -> sorted.shutOut().get(Arrays.binarySearch(places, row))),
                  terms,
                  free -> answer(free, NoReceiptResults::fullBucket));
              answer(
                  take(rows, row -> sorted.contested().get(Arrays.binarySearch(places, row))),
                  NoReceiptResults::overloaded);
              thread.execute(() -> sequence(store, rows, lookedUp));
            }
          }
        };
    world
        .sequencer()
        .submit(
            store,
            new Sequencer.Offer(
                bytes, lookedUp, stops, call.priority(), began, call.deadline(), ended),
            // A worker may wait for the disk itself, so no cash-out waits for a list's reads.
            thread instanceof Loop ? store.fetchers() : Runnable::run);
  }

  /** Signs, and answers each row but those that are to be sent, which it returns. */
  private Waiting placed(int[] places, List<Fate> fates) {
    Operator operator = world.operator();
    var sent = new Waiting(call, replies, operator, world.gate(), began, places.length);
    var passed = new BitSet();
    Map<Integer, DecisionResult> results = new TreeMap<>();
    for (int i = 0; i < places.length; i++) {
      int row = places[i];
      switch (fates.get(i)) {
        case Fate.Placed(LeafBatch batch, int position) -> {
          var payable = new Payable(batch, position, encrypted(row).body(), verdict(row).spelt());
          if (call.step().pays()
              && !payable.decision().follows()
              && batch.signed(operator).isPresent()) {
            sent.add(row, payable);
          } else {
            results.put(row, Receipts.of(payable, operator));
          }
        }
        case Fate.Uncleared held ->
            results.put(
                row,
                held.resultFor(idOf(row), operator)
                    .map(DecisionResult.class::cast)
                    .orElseGet(() -> NoReceiptResults.keyMissing(idOf(row))));
        case Fate.Passed _ -> passed.set(row);
      }
    }
    answer(results);
    if (!passed.isEmpty()) {
      world.sequencer().loop().execute(() -> passOver(passed));
    }
    return sent;
  }

  /**
   * For rows that their command passed over. An earlier request may have taken the id, too lately
   * for its look-up. Or else the terms or the window changed while it waited, so it is judged once
   * more. Call it on the replica's loop.
   */
  private void passOver(BitSet rows) {
    lookUpAfresh(
        rows,
        startedAgain.getAndSet(true) ? blocked() : free -> thread.execute(() -> screen(free)));
  }

  private Consumer<BitSet> blocked() {
    Obstacle obstacle = world.sequencer().obstacle();
    return free -> answer(free, id -> NoReceiptResults.blocked(id, obstacle));
  }

  /**
   * Gives no slot: an id that has one keeps its receipt, and a free one is told why. A refusal is
   * given only by a lane that is current and whole, and still has these terms.
   */
  private void withhold(BitSet rows, Terms terms, Consumer<BitSet> ifFree) {
    if (!rows.isEmpty()) {
      world
          .sequencer()
          .whenCurrent(
              terms,
              doubt ->
                  lookUpAfresh(
                      rows,
                      free ->
                          doubt.ifPresentOrElse(
                              wait -> answer(free, wait), () -> ifFree.accept(free))));
    }
  }

  /** Looks the ids up as of all that is applied. Call it on the replica's loop. */
  private void lookUpAfresh(BitSet rows, Consumer<BitSet> ifFree) {
    LaneMachine machine = world.lane().machine().orElse(null);
    if (machine == null) {
      answer(rows, NoReceiptResults::noLeader);
      return;
    }
    Cession cession = machine.cession();
    BiConsumer<BitSet, Moment> unlessCeded =
        (free, _) -> {
          answerEach(
              take(free, row -> cession.heirOf(ids.get(row)).isPresent()),
              row ->
                  NoReceiptResults.elsewhere(
                      idOf(row), cession.heirOf(ids.get(row)).orElseThrow()));
          ifFree.accept(free);
        };
    LaneStore store = machine.store();
    store.whenWritten(() -> lookUp(store, rows, unlessCeded));
  }

  /** Answers the ids that have a slot or a bar, and gives the others to {@code ifFree}. */
  private void lookUp(LaneStore store, BitSet rows, BiConsumer<BitSet, Moment> ifFree) {
    if (rows.isEmpty()) {
      return;
    }
    int[] places = placesOf(rows);
    Executor readers = world.repeats().readersOf(call);
    readers.execute(
        () -> {
          Moment now = store.ids().now();
          after(
              store.ids().statesOf(idsAt(places), now.absentBelow()),
              readers,
              found ->
                  found.ifPresentOrElse(
                      states -> ifFree.accept(sort(store, places, states), now),
                      () -> answer(rows, NoReceiptResults::noLeader)));
        });
  }

  /** Returns the rows that are free. */
  private BitSet sort(LaneStore store, int[] places, List<IdState> states) {
    var free = new BitSet();
    var barred = new BitSet();
    SortedMap<Integer, Placement> known = new TreeMap<>();
    for (int i = 0; i < places.length; i++) {
      if (states.get(i) instanceof Placement at) {
        known.put(places[i], at);
      } else {
        (states.get(i) == IdState.Unplaced.BARRED ? barred : free).set(places[i]);
      }
    }
    answer(barred, NoReceiptResults::barred);
    if (!known.isEmpty()) {
      world.repeats().batchesOf(call, store, known.values(), batches -> compare(known, batches));
    }
    return free;
  }

  /** A row is a repeat only if the leaf that holds its id is its own. */
  private void compare(SortedMap<Integer, Placement> known, Map<Long, LeafBatch> batches) {
    Map<Integer, DecisionResult> others = new TreeMap<>();
    List<Repeats.Row> repeats = new ArrayList<>(known.size());
    known.forEach(
        (row, at) -> {
          LeafBatch batch = batches.get(at.batchStart());
          if (batch == null) {
            others.put(row, NoReceiptResults.noLeader(idOf(row)));
            return;
          } else if (!batch.has(at.position())) {
            others.put(row, NoReceiptResults.entryLost(idOf(row)));
            return;
          }
          Hash commitment = batch.leaf(at.position()).commitment();
          Decision decision = verdict(row).spelt();
          Encrypted own = encrypted(row);
          if (!own.draft().commitment().equals(commitment)) {
            decision = verdict(row).formerSpelling();
            own = encrypt(row, decision);
          }
          var payable = new Payable(batch, at.position(), own.body(), decision);
          DecisionResult result =
              own.draft().commitment().equals(commitment)
                  ? Receipts.of(payable, world.operator())
                  : NoReceiptResults.conflict(idOf(row));
          if (result instanceof DecisionResult.Issued whole) {
            repeats.add(new Repeats.Row(row, payable, at, own.handling(), whole));
          } else {
            others.put(row, result);
          }
        });
    answer(others);
    if (!repeats.isEmpty()) {
      world.repeats().answer(new Repeats.Lot(call, replies, began, repeats));
    }
  }

  private void answer(BitSet rows, Function<String, DecisionResult> setback) {
    answerEach(rows, row -> setback.apply(idOf(row)));
  }

  private void answerEach(BitSet rows, IntFunction<DecisionResult> result) {
    if (!rows.isEmpty()) {
      call.loop()
          .dispatch(
              () ->
                  rows.stream()
                      .forEach(row -> replies.end(row, new Answer.Decided(result.apply(row)))));
    }
  }

  private void answer(Map<Integer, DecisionResult> results) {
    if (!results.isEmpty()) {
      call.loop()
          .dispatch(
              () -> results.forEach((row, result) -> replies.end(row, new Answer.Decided(result))));
    }
  }

  /** Takes the rows that pass a test out of a set. */
  private static BitSet take(BitSet rows, IntPredicate test) {
    var taken = new BitSet(0);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      if (test.test(row)) {
        taken.set(row);
      }
    }
    rows.andNot(taken);
    return taken;
  }

  private static int[] placesOf(BitSet rows) {
    int[] places = new int[rows.cardinality()];
    for (int i = 0, row = -1; i < places.length; i++) {
      row = rows.nextSetBit(row + 1);
      places[i] = row;
    }
    return places;
  }

  private List<IdKey> idsAt(int[] places) {
    return places.length == ids.size() ? ids : Arrays.stream(places).mapToObj(ids::get).toList();
  }

  private <T> void after(CompletableFuture<T> value, Consumer<T> then) {
    after(value, thread, then);
  }

  /** Goes on at once if it can. A failure is thrown on the executor, and so halts the node. */
  private static <T> void after(CompletableFuture<T> value, Executor later, Consumer<T> then) {
    if (value.isDone()) {
      then.accept(value.join());
    } else {
      var _ = value.whenComplete((_, _) -> later.execute(() -> then.accept(value.join())));
    }
  }

  private String idOf(int row) {
    return call.rows().get(row).id();
  }

  private Screening.Verdict verdict(int row) {
    return Objects.requireNonNull(verdicts[row]);
  }

  private Encrypted encrypted(int row) {
    return Objects.requireNonNull(encrypted[row]);
  }
}
