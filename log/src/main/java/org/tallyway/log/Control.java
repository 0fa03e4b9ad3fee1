package org.tallyway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallyway.client.log.LogState;
import org.tallyway.client.log.LogState.LaneState;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.recovery.Recovery;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Pause;
import org.tallyway.log.state.Schedule;
import org.tallyway.log.windows.Obstacle;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/** Gives the operator's orders to the leader of every lane. */
public final class Control {
  private static final RpcMethod ORDER = RpcMethod.of("log.order", Role.LOG);

  /** What each leader does before it says where its lane stands. */
  public enum Order implements Wire {
    LOOK,
    PAUSE,
    RESUME,
    BEGIN_SHUTDOWN,
    END_SHUTDOWN;

    @Override
    public void encode(Encoder out) {
      out.choice(this);
    }
  }

  /**
   * @param lanes how many the leader knows of, by its lane's log and by the board
   */
  private record Reply(LaneState state, int lanes) {
    static Reply read(JsonValue json) {
      return new Reply(LaneState.read(json.get("state")), json.count("lanes"));
    }

    byte[] toBytes() {
      return Json.object(
          out -> {
            out.writeFieldName("state");
            LaneState.write(out, state);
            out.writeNumberField("lanes", lanes);
          });
    }
  }

  private final String name;
  private final WorkingLanes working;
  private final Lane lane;
  private final WindowKeeper keeper;
  private final Leaders leaders;
  private final Recovery recovery;
  private final OrderQueue queue;

  /** The last check that a watch has the journal, and the windows that were closed by then. */
  private CompletableFuture<Boolean> copied = completedFuture(false);

  private long copiedBelow;

  Control(
      String name,
      WorkingLanes working,
      Lane lane,
      WindowKeeper keeper,
      Recovery recovery,
      Leaders leaders,
      Loop loop) {
    this.name = name;
    this.working = working;
    this.lane = lane;
    this.keeper = keeper;
    this.leaders = leaders;
    this.recovery = recovery;
    queue = new OrderQueue(leaders.loop(), this::give);
    leaders.serve(
        ORDER,
        request -> {
          // Read here, where a bad request fails alone. On the replica's loop it would halt the
          // node.
          Order order = Decoder.parse(request.body(), in -> in.choice(Order.values()));
          loop.execute(() -> obey(order, request));
        });
  }

  /** Empty if some lane has no leader; the others may have obeyed. Any thread. */
  public CompletableFuture<Optional<LogState>> give(Order order) {
    return giveToAll(order, working.added());
  }

  /** The same once it is recorded, and after every order that came here earlier. */
  public CompletableFuture<Optional<LogState>> giveInTurn(
      Order order, CompletableFuture<?> recorded) {
    return queue.add(order, recorded);
  }

  /** This node may have missed an amendment, so it goes on until no leader knows of more lanes. */
  private CompletableFuture<Optional<LogState>> giveToAll(Order order, int lanes) {
    List<CompletableFuture<Optional<Reply>>> replies =
        IntStream.range(0, lanes).mapToObj(number -> give(order, number)).toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
        .thenCompose(
            _ -> {
              List<Reply> all = replies.stream().flatMap(reply -> reply.join().stream()).toList();
              int known = all.stream().mapToInt(Reply::lanes).max().orElse(0);
              return known > lanes
                  ? giveToAll(order, known)
                  : CompletableFuture.completedFuture(
                      Optional.of(new LogState(all.stream().map(Reply::state).toList()))
                          .filter(_ -> all.size() == lanes));
            });
  }

  private CompletableFuture<Optional<Reply>> give(Order order, int number) {
    var state = new CompletableFuture<Optional<Reply>>();
    leaders.call(
        number,
        ORDER,
        order.toBytes(),
        (result, _) ->
            state.complete(
                result instanceof RpcResult.Reply(byte[] body)
                    ? Optional.of(Reply.read(Json.parse(body)))
                    : Optional.empty()));
    return state;
  }

  private void obey(Order order, RpcRequest request) {
    CompletableFuture<Boolean> current =
        switch (order) {
          case LOOK -> lane.replica().awaitCurrent();
          case PAUSE, RESUME -> submit(new Command.SetPaused(order == Order.PAUSE));
          case BEGIN_SHUTDOWN -> submit(new Command.SetShutdown(true));
          case END_SHUTDOWN -> lane.replica().awaitCurrent().thenCompose(this::endShutdown);
        };
    current.thenAccept(
        done -> {
          Optional<LaneMachine> machine = lane.machine().filter(_ -> done);
          // An empty reply sends the caller to look for the new leader.
          request.reply(machine.map(ours -> describe(ours, order)).orElse(new byte[0]));
        });
  }

  /** Every `up --host` orders this, so it writes nothing unless a shutdown has begun. */
  private CompletableFuture<Boolean> endShutdown(boolean current) {
    boolean begun =
        lane.machine().filter(ours -> ours.schedule().pause() == Pause.FOR_SHUTDOWN).isPresent();
    return current && begun
        ? submit(new Command.SetShutdown(false))
        : CompletableFuture.completedFuture(current);
  }

  private CompletableFuture<Boolean> submit(Command command) {
    return lane.replica().submit(command.toBytes()).thenApply(Outcome.Applied.class::isInstance);
  }

  /**
   * Only a pause waits for a tenure first, so that a look at a stray copy of the lane takes none.
   */
  private boolean isCopied(Schedule sealed, Order order) {
    if (order == Order.PAUSE || copiedBelow != sealed.closed() || !copied.getNow(true)) {
      copiedBelow = sealed.closed();
      copied =
          (order == Order.PAUSE ? lane.whenLasting() : completedFuture(true))
              .thenCompose(_ -> recovery.whenAllIsCopied());
    }
    return copied.getNow(false);
  }

  private byte[] describe(LaneMachine machine, Order order) {
    Schedule schedule = machine.schedule();
    OptionalLong countsFrom = OptionalLong.of(machine.store().archive().countsFrom());
    boolean sealed =
        keeper.outlook().filter(seen -> schedule.drained(seen.status(), lane.number())).isPresent();
    String obstacle = keeper.obstacle(schedule).map(Obstacle::detail).orElse("");
    int onBoard = keeper.outlook().map(seen -> seen.status().lanes().size()).orElse(0);
    return new Reply(
            new LaneState(
                lane.number(),
                name,
                schedule.paused(),
                sealed,
                sealed && isCopied(schedule, order),
                obstacle,
                countsFrom),
            Math.max(onBoard, lane.cession().below()))
        .toBytes();
  }
}
