package org.tallyway.experiments.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.Loop;

/** Passes what Ratis commits to a role's machine, on the role's loop. */
final class RatisMachine<R> extends BaseStateMachine {
  private static final CompletableFuture<Message> DONE =
      CompletableFuture.completedFuture(Message.EMPTY);

  private final SimpleStateMachineStorage marks = new SimpleStateMachineStorage();
  private final Map<Long, CompletableFuture<Outcome<R>>> expected = new HashMap<>();
  private final Loop loop;
  private final ClientId self;
  private final StateMachine<R> machine;
  private final long openedAt;
  private CompletableFuture<Void> persisted = CompletableFuture.completedFuture(null);
  private TermIndex persisting;

  RatisMachine(Loop loop, ClientId self, StateMachine.Factory<R> machines, Path directory) {
    this.loop = loop;
    this.self = self;
    machine = CompletableFuture.supplyAsync(() -> machines.open(directory), loop).join();
    openedAt = machine.appliedIndex();
  }

  /** On the loop, like {@link #abandon}. */
  CompletableFuture<Outcome<R>> expect(long call) {
    return expected.computeIfAbsent(call, _ -> new CompletableFuture<>());
  }

  void abandon(long call) {
    finish(call, new Outcome.Unknown<>());
  }

  void closeFiles() {
    persisted.thenRunAsync(machine::close, loop).join();
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    marks.init(storage);
    if (marks.getLatestSnapshot() != null) {
      setLastAppliedTermIndex(marks.getLatestSnapshot().getTermIndex());
    }
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return marks;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    if (entry.getIndex() > openedAt) {
      StateMachineLogEntryProto command = entry.getStateMachineLogEntry();
      byte[] bytes = command.getLogData().toByteArray();
      boolean ours = command.getClientId().equals(self.toByteString());
      loop.execute(
          () -> {
            R result = machine.apply(entry.getIndex(), bytes);
            if (ours) {
              finish(command.getCallId(), new Outcome.Applied<>(result));
            }
          });
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return DONE;
  }

  @Override
  public CompletableFuture<Message> query(Message request) {
    return DONE;
  }

  /** Starts a persist and reports the one before, since nothing is applied while this runs. */
  @Override
  public long takeSnapshot() throws IOException {
    persisted.join();
    TermIndex durable = persisting;
    persisting = getLastAppliedTermIndex();
    persisted = DONE.thenComposeAsync(_ -> machine.persist(), loop);
    if (durable == null) {
      return -1;
    }
    Path mark = marks.getSnapshotFile(durable.getTerm(), durable.getIndex()).toPath();
    marks.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(Files.writeString(mark, ""), null), durable));
    return durable.getIndex();
  }

  private void finish(long call, Outcome<R> outcome) {
    var waiting = expected.remove(call);
    if (waiting != null) {
      waiting.complete(outcome);
    }
  }
}
