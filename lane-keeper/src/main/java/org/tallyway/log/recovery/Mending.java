package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.archive.store.Flaw;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.archive.window.EntryRefill;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Mends bad or missing records of the archive and the journal. A whole copy needs a peer with no
 * flaw at all. This needs only a peer whose flaws lie elsewhere, or a watch. Used on the replica's
 * loop.
 */
final class Mending {
  private static final System.Logger LOG = System.getLogger(Mending.class.getName());
  private static final RpcMethod RECORDS = RpcMethod.of("log.records", Role.LOG);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A whole copy gets the first chance, since it also replaces damage that nothing has met yet. */
  private static final int PERIODS_LEFT_TO_A_COPY = 10;

  /**
   * Tries in a row, a second apart, after which the journal is given up if every source answers.
   */
  private static final int TRIES_IF_ALL_ANSWER = 20;

  /** The same, if one is silent. */
  private static final int MOST_TRIES = 600;

  private static final String NO_RECORD = "this replica has no sound record there";

  /** How one try with one source ended. */
  enum Result {
    MENDED,
    LACKED,
    UNANSWERED;

    static Result of(boolean mended) {
      return mended ? MENDED : LACKED;
    }
  }

  private final Lane lane;
  private final JournalRefill journal;
  private final Helpers helpers;
  private int flawedPeriods;
  private boolean busy;
  private boolean mendsItself;
  private int vainTries;
  private int answeredTries;

  /** Picks the source and the flaw. It moves on only when a try mends nothing. */
  private int turn;

  Mending(Lane lane, JournalRefill journal, Helpers helpers) {
    this.journal = journal;
    this.lane = lane;
    this.helpers = helpers;
  }

  void start() {
    new EntrySearch(lane, helpers).start();
    helpers
        .rpc()
        .serve(
            RECORDS,
            helpers.loop(),
            request -> {
              Flaw flaw = Decoder.parse(request.body(), Flaw::decode);
              helpers.disk().execute(() -> lend(request, flaw));
            });
    helpers.loop().every(PERIOD, () -> lane.storeToMend().ifPresent(this::review));
  }

  private static boolean hasGaps(LaneStore store) {
    return store.history().stream().anyMatch(SegmentedFile::hasGaps);
  }

  private static boolean isFlawed(LaneStore store) {
    return hasGaps(store) || !Flaw.in(store.history()).isEmpty();
  }

  private void review(LaneStore store) {
    if (hasGaps(store)) {
      lane.reportFlaw("a file of history is cut short or lost");
    }
    if (store.ids().isFlawed()) {
      lane.reportFlaw("some fingerprints of ids are damaged, and are being made again");
      mendsItself = true;
    } else if ((mendsItself || vainTries > 0) && !isFlawed(store)) {
      mendsItself = false;
      vainTries = 0;
      answeredTries = 0;
      if (!store.hasDamageAside()) {
        lane.replica().reportMended();
      }
    }
    // The packing drops the bad records of what is written off.
    mendsItself |= isFlawed(store) && !store.archive().writtenOff().runs().isEmpty();
    flawedPeriods = isFlawed(store) ? flawedPeriods + 1 : 0;
    boolean sealMayWait = store.archive().repair().lacksCounts();
    if (flawedPeriods > (sealMayWait ? 0 : PERIODS_LEFT_TO_A_COPY) && !busy) {
      mendNext(store);
    }
  }

  private void mendNext(LaneStore store) {
    busy = true;
    var _ =
        onDisk(store, () -> flawsIn(store), List.<Flaw>of())
            .thenCompose(
                flaws ->
                    flaws.isEmpty() ? completedFuture(Result.UNANSWERED) : askNext(store, flaws))
            .thenAcceptAsync(result -> tried(store, result), helpers.loop());
  }

  private static List<Flaw> flawsIn(LaneStore store) {
    store.history().forEach(SegmentedFile::locateGaps);
    return Flaw.in(store.history());
  }

  private void tried(LaneStore store, Result result) {
    busy = false;
    vainTries = result != Result.MENDED && JournalRefill.isNeeded(store) ? vainTries + 1 : 0;
    answeredTries = result == Result.LACKED && vainTries > 0 ? answeredTries + 1 : 0;
    if (result != Result.MENDED) {
      turn++;
      int round =
          (helpers.peers().get().size() + helpers.watches().get().size())
              * Flaw.in(store.history()).size();
      if (answeredTries >= round + TRIES_IF_ALL_ANSWER || vainTries >= round + MOST_TRIES) {
        answeredTries = 0;
        vainTries = 1;
        journal.giveUp(store);
      }
    } else if (isFlawed(store)) {
      mendNext(store);
    } else {
      LOG.log(Level.INFO, "Every bad record that this replica had met is mended");
      lane.replica().reportMended();
    }
  }

  private CompletableFuture<Result> askNext(LaneStore store, List<Flaw> flaws) {
    List<String> peers = helpers.peers().get();
    List<HistoryApi> watches = helpers.watches().get();
    int sources = peers.size() + watches.size();
    if (sources == 0) {
      return completedFuture(Result.LACKED);
    }
    int source = turn % sources;
    int choice = turn / sources;
    return source < peers.size()
        ? borrow(store, flaws.get(choice % flaws.size()), peers.get(source))
        : askWatch(store, choice, watches.get(source - peers.size()));
  }

  /** Entries come first, since a seal or a demand may wait for them. */
  private CompletableFuture<Result> askWatch(LaneStore store, int choice, HistoryApi watch) {
    return refill(store, choice, watch)
        .thenCompose(
            mended ->
                mended || !JournalRefill.isNeeded(store)
                    ? completedFuture(Result.of(mended))
                    : journal.from(watch, store));
  }

  private CompletableFuture<Result> borrow(LaneStore store, Flaw flaw, String name) {
    var answer = new CompletableFuture<RpcResult>();
    RpcPeer peer = helpers.rpc().connect(name, helpers.loop());
    peer.call(RECORDS, flaw.toBytes(), PATIENCE, answer::complete);
    return answer.thenCompose(
        result -> {
          peer.close();
          return result instanceof RpcResult.Reply(byte[] body)
              ? onDisk(store, () -> mend(store, flaw, body), false).thenApply(Result::of)
              : completedFuture(
                  result.equals(new RpcResult.NotDone(NO_RECORD))
                      ? Result.LACKED
                      : Result.UNANSWERED);
        });
  }

  private static boolean mend(LaneStore store, Flaw flaw, byte[] reply) {
    flaw.mend(
        store.history(),
        Decoder.parse(
            reply, in -> in.list(reply.length, from -> from.bytes(reply.length).array())));
    return true;
  }

  private CompletableFuture<Boolean> refill(LaneStore store, int choice, HistoryApi watch) {
    EntryRefill refill = store.archive().refill();
    return onDisk(store, refill::wantedSlots, List.<Long>of())
        .thenCompose(
            slots -> {
              if (slots.isEmpty()) {
                return completedFuture(false);
              }
              long slot = slots.get(choice % slots.size());
              return watch
                  .records(lane.number(), slot)
                  .thenCompose(
                      records ->
                          onDisk(store, () -> refill.take(slot, records.orElse(List.of())), false));
            });
  }

  /** Completes on the loop, with {@code ifNot} if the store is closed or the work meets damage. */
  private <T> CompletableFuture<T> onDisk(LaneStore store, Supplier<T> work, T ifNot) {
    return helpers.read(store, work).thenApply(result -> result.orElse(ifNot));
  }

  private void lend(RpcRequest request, Flaw flaw) {
    Optional<List<byte[]>> records =
        lane.machine()
            .map(LaneMachine::store)
            .flatMap(store -> store.read(() -> flaw.recordsIn(store.history())));
    if (records.isEmpty()) {
      request.decline("this replica is not serving");
    } else if (records.get().isEmpty()) {
      request.decline(NO_RECORD);
    } else {
      Wire run = out -> out.list(records.get(), Encoder::bytes);
      request.reply(run.toBytes());
    }
  }
}
