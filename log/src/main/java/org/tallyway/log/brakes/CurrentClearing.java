package org.tallyway.log.brakes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tallyway.log.clearing.Clearing;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.lanes.Barring;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;

/**
 * A leader's way to its lane's {@link Clearing}. Any thread may use it, and no future fails.
 *
 * @param keeper is used on {@code replicaLoop}
 */
public record CurrentClearing(Lane lane, WindowKeeper keeper, Loop replicaLoop) {
  public static CurrentClearing of(Barring barring) {
    return new CurrentClearing(barring.lane(), barring.keeper(), barring.replicaLoop());
  }

  /**
   * Reads on the replica's loop. Empty unless this replica is current, and its history is whole.
   */
  public <T> CompletableFuture<Optional<T>> read(Function<Clearing, T> reader) {
    return readIf(_ -> keeper.holdsWholeHistory(), reader);
  }

  /** The same, and only while the lane could take new decisions. */
  public <T> CompletableFuture<Optional<T>> readIfIssuing(Function<Clearing, T> reader) {
    return readIf(
        machine -> keeper.holdsWholeHistory() && keeper.obstacle(machine.schedule()).isEmpty(),
        reader);
  }

  /**
   * For its methods that any thread may call. Empty unless this node leads a lane that is whole.
   */
  public Optional<Clearing> ifLeading() {
    return lane.machine().filter(_ -> lane.leadsWhole()).map(LaneMachine::clearing);
  }

  /** Says whether it was applied. Only a later read shows whether it counted. */
  public CompletableFuture<Boolean> submit(ClearingCommand command) {
    byte[] bytes = new Command.Clear(command).toBytes();
    return completedFuture(bytes)
        .thenComposeAsync(lane::submit, replicaLoop)
        .thenApply(Outcome.Applied.class::isInstance);
  }

  private <T> CompletableFuture<Optional<T>> readIf(
      Predicate<LaneMachine> fit, Function<Clearing, T> reader) {
    return completedFuture(lane.replica())
        .thenComposeAsync(
            replica ->
                replica
                    .awaitCurrent()
                    .thenApply(
                        current ->
                            lane.machine()
                                .filter(machine -> current && fit.test(machine))
                                .map(LaneMachine::clearing)
                                .map(reader)),
            replicaLoop);
  }
}
