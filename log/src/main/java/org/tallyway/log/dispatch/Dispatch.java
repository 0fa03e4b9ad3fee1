package org.tallyway.log.dispatch;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.tallyway.client.brakes.Stop;
import org.tallyway.log.brakes.CurrentClearing;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.link.AwaitedFacts;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.RowsToHold;
import org.tallyway.log.link.StoredBatches;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.state.Lane;
import org.tallyway.runtime.metrics.Metrics;

/**
 * All that takes a lane's payouts from their slots to their outcomes.
 *
 * @param queues also gives the size of each group in the book
 * @param notHeldBackBy see {@link StopSweep#notHeldBackBy}
 */
public record Dispatch(
    OpenPayouts open,
    Errands queues,
    Function<String, CompletableFuture<Optional<Stop.NotHeldBack>>> notHeldBackBy) {
  /**
   * @param bulkRoom how many bulk payouts the gateways may have yet to take, beside any cash-outs
   */
  public static Dispatch start(
      PayoutWorld world,
      Barring barring,
      Notes notes,
      AwaitedFacts awaited,
      RefLookUp refs,
      RowsToHold toHold,
      IntSupplier bulkRoom,
      Metrics metrics) {
    Lane lane = barring.lane();
    var sweep = new StopSweep(world, lane, notes);
    var open =
        new OpenPayouts(
            world, lane.number(), notes, awaited, refs, sweep, bulkRoom, metrics.slowSteps());
    var leading = new Leading(world, lane, notes, refs, open, new StoredBatches());
    var facts =
        new FactFollower(
            world,
            lane,
            notes,
            () ->
                CompletableFuture.supplyAsync(
                    barring.keeper()::holdsWholeHistory, barring.replicaLoop()));
    new LateFacts(leading, awaited).start();
    var errands = new Errands(leading, facts);
    lane.onLeading(
        () -> {
          world.gateways().callRoll(world.dispatchLoop(), lane.number());
          world.gateways().callRoll(world.loop(), lane.number());
          world.loop().execute(errands::beat);
        });
    var clearing = CurrentClearing.of(barring);
    new BatchSender(world, clearing, open, notes, toHold).start();
    new Canceller(world, lane).start(clearing);
    return new Dispatch(open, errands, sweep::notHeldBackBy);
  }
}
