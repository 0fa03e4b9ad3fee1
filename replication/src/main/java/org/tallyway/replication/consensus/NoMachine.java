package org.tallyway.replication.consensus;

import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.tallyway.replication.model.Payload;

/** MicroRaft's machine does nothing: the role's is fed from the log, at its own pace. */
final class NoMachine implements StateMachine {
  private final IntSupplier eraNames;

  NoMachine(IntSupplier eraNames) {
    this.eraNames = eraNames;
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    return operation;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunks) {}

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {}

  @Override
  public Object getNewTermOperation() {
    return new Payload.NewTerm(eraNames.getAsInt());
  }
}
