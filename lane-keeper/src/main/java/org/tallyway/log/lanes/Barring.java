package org.tallyway.log.lanes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallyway.client.payout.IdMarks;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdState;
import org.tallyway.log.ids.Moment;
import org.tallyway.log.ids.RowMarks;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.recovery.Recovery;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;

/**
 * Has a lane bar those of some ids that are free. A bar and a slot for one id meet in the lane's
 * log, where the first wins, so the caller looks the ids up afterwards to learn which did.
 *
 * @param keeper is used on {@code replicaLoop}, like {@code recovery}
 */
public record Barring(Lane lane, WindowKeeper keeper, Recovery recovery, Loop replicaLoop) {
  /**
   * Completes when the attempt is over, whatever came of it. It may read the disk.
   *
   * @param ids none that an earlier lane may hold
   */
  public CompletableFuture<?> attempt(List<String> ids) {
    return lane.machine()
        .<CompletableFuture<?>>map(machine -> barFree(machine.store().ids(), ids))
        .orElse(completedFuture(null));
  }

  /**
   * Completes with whether the bars so far may be reported: no restore could lose them unseen, and
   * a restored lane could get them back.
   */
  public CompletableFuture<Boolean> whenLasting() {
    return CompletableFuture.supplyAsync(keeper::whenBarsOutlastBackups, replicaLoop)
        .thenCompose(lasting -> lasting)
        .thenComposeAsync(
            lasting -> lasting ? recovery.whenBarsAreCopied() : completedFuture(false),
            replicaLoop);
  }

  /**
   * The same for all that is in the journal. A window in hand will be sealed after that. Without
   * one, it takes a bar of no ids.
   */
  public CompletableFuture<Boolean> whenAllIsLasting() {
    return completedFuture(lane)
        .thenComposeAsync(
            _ ->
                lane.machine().filter(machine -> !machine.schedule().inHand().isEmpty()).isPresent()
                    ? completedFuture(true)
                    : lane.submit(new Command.Bar(0, List.of()).toBytes())
                        .thenCompose(
                            outcome ->
                                outcome instanceof Outcome.Applied
                                    ? whenLasting()
                                    : completedFuture(false)),
            replicaLoop);
  }

  private CompletableFuture<?> barFree(StoredIds stored, List<String> ids) {
    Moment now = stored.now();
    Function<List<IdState>, List<String>> free =
        states ->
            IntStream.range(0, ids.size())
                .filter(i -> states.get(i) == IdState.Unplaced.FREE)
                .mapToObj(ids::get)
                .toList();
    return stored
        .statesOf(keysOf(ids), now.absentBelow())
        .thenApply(found -> found.map(free).orElse(List.of()))
        .thenCompose(
            some ->
                some.isEmpty()
                    ? completedFuture(null)
                    : completedFuture(command(some, now))
                        .thenComposeAsync(command -> submit(command, now), replicaLoop));
  }

  private static List<IdKey> keysOf(List<String> ids) {
    return ids.stream().map(Decision::hashOfId).map(IdKey::of).toList();
  }

  private static byte[] command(List<String> free, Moment lookedUp) {
    var marks = new RowMarks();
    for (int row = 0; row < free.size(); row++) {
      marks.put(row, IdKey.ofMarks(IdMarks.leftByBar(free.get(row))));
    }
    var bar = new Command.Bar(lookedUp.absentBelow(), keysOf(free));
    return Command.WithMarks.around(bar.toBytes(), marks);
  }

  private CompletableFuture<?> submit(byte[] command, Moment lookedUp) {
    return lane.machine().filter(its -> its.store().ids().isFresh(lookedUp)).isPresent()
        ? lane.submit(command)
        : CompletableFuture.completedFuture(null);
  }
}
