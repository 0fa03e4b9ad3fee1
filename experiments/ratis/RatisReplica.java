package org.tallyway.experiments.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replication;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.NodeConfig;

/** A {@link Replica} on Apache Ratis. It has no safe restart, and cannot copy a peer's state. */
public final class RatisReplica<R> implements Replica<R> {
  private static final Duration POLL = Duration.ofMillis(5);
  private static final long HAND_OVER_MILLIS = 1000;

  private final ClientId self = ClientId.randomId();
  private final Loop loop;
  private final Listener listener;
  private final RatisMachine<R> machine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Loop.Timer poller;
  private long calls;
  private volatile boolean leading;
  private volatile boolean serving;

  public static Replication seat(NodeConfig config, Loop loop) {
    return new Replication() {
      @Override
      public <R> Replica<R> open(StateMachine.Factory<R> machines, Listener listener) {
        try {
          return new RatisReplica<>(config, loop, machines, listener);
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    };
  }

  private RatisReplica(
      NodeConfig config, Loop loop, StateMachine.Factory<R> machines, Listener listener)
      throws IOException {
    this.loop = loop;
    this.listener = listener;
    machine =
        new RatisMachine<>(
            loop, self, machines, Files.createDirectories(config.dataDir().resolve("state")));
    RaftGroup group = RatisSettings.group(config);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.name()))
            .setGroup(group)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.properties(config))
            .setParameters(RatisSettings.mutualTls(config))
            .setStateMachine(machine)
            .build();
    server.start();
    division = server.getDivision(group.getGroupId());
    poller = loop.every(POLL, this::poll);
  }

  /** A leader is ready once it has handed the loop all that earlier leaders committed. */
  private void poll() {
    DivisionInfo info = division.getInfo();
    boolean ready = info.isLeaderReady();
    boolean led = info.getLeaderId() != null;
    loop.execute(() -> announce(led, ready));
  }

  private void announce(boolean led, boolean ready) {
    if (led && !serving) {
      serving = true;
      listener.servingChanged(true);
    }
    if (ready != leading) {
      leading = ready;
      if (ready) {
        listener.leadershipGained();
      } else {
        listener.leadershipLost();
      }
    }
  }

  @Override
  public CompletableFuture<Outcome<R>> submit(byte[] command) {
    if (!leading) {
      return CompletableFuture.completedFuture(new Outcome.NotLeader<>(leader()));
    }
    long call = ++calls;
    CompletableFuture<Outcome<R>> outcome = machine.expect(call);
    Message message = Message.valueOf(UnsafeByteOperations.unsafeWrap(command));
    send(call, message, RaftClientRequest.writeRequestType())
        .thenAccept(
            succeeded -> {
              if (!succeeded) {
                loop.execute(() -> machine.abandon(call));
              }
            });
    return outcome;
  }

  @Override
  public CompletableFuture<Boolean> awaitCurrent() {
    return send(++calls, Message.EMPTY, RaftClientRequest.readRequestType())
        .thenApplyAsync(current -> current, loop);
  }

  /** Goes to the division itself: the server's method would add a thread hop, and wait for it. */
  private CompletableFuture<Boolean> send(long call, Message message, RaftClientRequest.Type type) {
    try {
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(
              RaftClientRequest.newBuilder()
                  .setClientId(self)
                  .setServerId(division.getId())
                  .setGroupId(division.getGroup().getGroupId())
                  .setCallId(call)
                  .setMessage(message)
                  .setType(type)
                  .build())
          .thenApply(RaftClientReply::isSuccess)
          .exceptionally(_ -> false);
    } catch (IOException notRunning) {
      return CompletableFuture.completedFuture(false);
    }
  }

  @Override
  public boolean leading() {
    return leading;
  }

  @Override
  public Optional<String> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  @Override
  public List<String> voters() {
    return division.getGroup().getPeers().stream().map(peer -> peer.getId().toString()).toList();
  }

  @Override
  public boolean serving() {
    return serving;
  }

  @Override
  public void reportDamage(String detail) {
    throw Halt.because(detail);
  }

  @Override
  public CompletableFuture<Void> handOver() {
    var stepDown =
        new TransferLeadershipRequest(
            self, division.getId(), division.getGroup().getGroupId(), 0, null, HAND_OVER_MILLIS);
    try {
      return server.transferLeadershipAsync(stepDown).handleAsync((_, _) -> null, loop);
    } catch (IOException notRunning) {
      return CompletableFuture.completedFuture(null);
    }
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(poller::cancel, loop)
        .thenRunAsync(() -> announce(false, false), loop)
        .join();
    try {
      server.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    machine.closeFiles();
  }
}
