package org.tallyway.log.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdState;
import org.tallyway.log.ids.Sifted;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.log.lanes.BoundedReads;
import org.tallyway.log.lanes.Leaders;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Asks each lane's own index about ids and marks. A mark lies in the lane of the id that left it,
 * and no cession moves it, so every lane is asked. A future fails as those of {@link Questions} do.
 */
public record HeldNames(Questions questions, WorkingLanes working, Genesis genesis) {
  /** How long a leader waits for an object store, before it answers for the other names. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final RpcMethod HOLDS = RpcMethod.of("log.ids.holds", Role.LOG);
  private static final int IN_PAGE = 2000;
  private static final String PAGE = "page";

  /** Of two lanes' words on one name, the later in this order counts. */
  enum State {
    FREE,
    /** A fingerprint matches, and its volume cannot be read now. */
    UNKNOWN,
    /** A mark that is there reads so too. */
    BARRED,
    LOGGED
  }

  /** With what each lane had yet to mark before it looked. */
  record Held(Map<String, State> states, Map<Integer, Unmarked> unmarked) {
    State of(String name) {
      return states.getOrDefault(name, State.FREE);
    }
  }

  private record Name(String text, Hash hash, boolean isMark) {
    Name(String text, boolean isMark) {
      this(text, Decision.hashOfId(text), isMark);
    }
  }

  private record Page(List<State> states, Unmarked unmarked) implements Wire {
    static Page decode(Decoder in) {
      return new Page(in.list(IN_PAGE, from -> from.choice(State.values())), Unmarked.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      out.list(states, (to, state) -> to.choice(state)).put(unmarked);
    }
  }

  private record Answered(int lane, List<Name> names, Page page) {}

  CompletableFuture<Held> among(Collection<String> ids, Collection<String> marks) {
    List<Name> names =
        Stream.concat(
                ids.stream().distinct().map(id -> new Name(id, false)),
                marks.stream().distinct().map(mark -> new Name(mark, true)))
            .toList();
    return EveryLane.ask(working, lane -> inLane(lane, names)).thenApply(HeldNames::joined);
  }

  private CompletableFuture<List<Answered>> inLane(int lane, List<Name> names) {
    return EveryLane.inPages(
        names.stream()
            .filter(name -> name.isMark() || IdLanes.canHold(genesis, lane, name.hash()))
            .toList(),
        IN_PAGE,
        some ->
            questions
                .ask(
                    lane, HOLDS, out -> out.list(some, (to, name) -> to.put(IdKey.of(name.hash()))))
                .thenApply(
                    reply ->
                        new Answered(lane, some, Decoder.parse(reply.bytes(PAGE), Page::decode))));
  }

  private static Held joined(List<Answered> answers) {
    Map<String, State> states = new HashMap<>();
    Map<Integer, Unmarked> unmarked = new TreeMap<>();
    for (Answered answer : answers) {
      unmarked.putIfAbsent(answer.lane(), answer.page().unmarked());
      for (int i = 0; i < answer.names().size(); i++) {
        states.merge(
            answer.names().get(i).text(),
            answer.page().states().get(i),
            BinaryOperator.maxBy(Comparator.naturalOrder()));
      }
    }
    return new Held(states, unmarked);
  }

  /** The leader's side. */
  public static void serveOn(Leaders leaders, LaneAnswers answers, Lane lane) {
    leaders.serve(
        HOLDS,
        BoundedReads.ofList(leaders.loop(), request -> answer(request, leaders, answers, lane)));
  }

  private static void answer(RpcRequest request, Leaders leaders, LaneAnswers answers, Lane lane) {
    List<IdKey> keys = Decoder.parse(request.body(), in -> in.list(IN_PAGE, IdKey::decode));
    // Read first, so that the look-up sees every mark that this says is there.
    Unmarked unmarked = lane.machine().map(LaneMachine::unmarked).orElse(Unmarked.ALL);
    answers.whenWhole(
        request,
        _ -> true,
        (store, _) -> statesOf(keys, store, leaders),
        reading ->
            reading.thenAccept(
                states ->
                    answers.reply(
                        request,
                        out -> out.writeBinaryField(PAGE, new Page(states, unmarked).toBytes()))));
  }

  /** This replica's own files clear nearly every new name, whatever becomes of the others. */
  private static CompletableFuture<List<State>> statesOf(
      List<IdKey> keys, LaneStore store, Leaders leaders) {
    StoredIds ids = store.ids();
    var read = new CompletableFuture<Optional<List<IdState>>>();
    var _ = ids.statesOf(keys, ids.completeBelow()).thenAccept(read::complete);
    if (!read.isDone()) {
      leaders
          .loop()
          .execute(() -> leaders.loop().schedule(PATIENCE, () -> read.complete(Optional.empty())));
    }
    return read.thenCompose(
        found ->
            found
                .map(all -> completedFuture(all.stream().map(HeldNames::stateOf).toList()))
                .orElseGet(
                    () ->
                        ids.sift(keys, store.fetchers())
                            .thenApply(sifted -> unknownIfSuspect(keys.size(), sifted))));
  }

  private static List<State> unknownIfSuspect(int count, Sifted sifted) {
    return IntStream.range(0, count)
        .mapToObj(i -> sifted.suspects().get(i) ? State.UNKNOWN : State.FREE)
        .toList();
  }

  private static State stateOf(IdState state) {
    if (state.placement().isPresent()) {
      return State.LOGGED;
    }
    return state == IdState.Unplaced.BARRED ? State.BARRED : State.FREE;
  }
}
