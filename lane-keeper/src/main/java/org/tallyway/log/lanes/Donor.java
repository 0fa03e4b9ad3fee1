package org.tallyway.log.lanes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.tallyway.log.book.StoredBook;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.ids.IdPage;
import org.tallyway.log.ids.IdState;
import org.tallyway.log.ids.InheritedIds.Bookmark;
import org.tallyway.log.ids.StoredIds;
import org.tallyway.log.state.Cession;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Terms;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * A leader's answers to a later lane about which of that lane's ids have slots here. It first has
 * its group cede those ids, so an answer is true for ever, even from a leader that was replaced.
 */
public final class Donor {
  static final RpcMethod HELD = RpcMethod.of("log.ids.held", Role.LOG);
  static final RpcMethod PAGE = RpcMethod.of("log.ids.page", Role.LOG);

  /** Which of these ids does the lane hold? */
  record Question(int heir, List<IdKey> ids) implements Wire {
    static Question decode(Decoder in) {
      return new Question(Genesis.decodeLane(in), in.list(ListRequest.MAX_ITEMS, IdKey::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.number(heir).list(ids);
    }
  }

  /**
   * Ids that have slots here, or are barred.
   *
   * @param next where a copy goes on
   * @param terms those on which this lane may have refused the others
   * @param cededAtMs a period that was closed without the heir ends no later
   */
  record Held(List<IdKey> ids, Bookmark next, Terms terms, long cededAtMs) implements Wire {
    static Held decode(Decoder in) {
      return new Held(
          in.list(Integer.MAX_VALUE, IdKey::decode),
          Bookmark.decode(in),
          Terms.decode(in),
          in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.list(ids).put(next).put(terms).number(cededAtMs);
    }
  }

  /** The answer of a lane that cannot cede now, and so still takes the ids itself. */
  private static final Wire NOT_CEDED = out -> out.optional(Optional.empty());

  private final Lane lane;
  private final int firstHeir;
  private final WindowKeeper keeper;
  private final Loop loop;
  private final Executor readers;
  private final Map<Cession, Long> timesMs = new ConcurrentHashMap<>();

  /**
   * @param loop the replica's
   */
  public Donor(Genesis genesis, Lane lane, WindowKeeper keeper, Loop loop, Executor readers) {
    this.lane = lane;
    firstHeir = Math.max(genesis.lanes(), lane.number() + 1);
    this.keeper = keeper;
    this.loop = loop;
    this.readers = readers;
  }

  public void serveOn(Leaders leaders) {
    leaders.serve(HELD, this::held);
    leaders.serve(PAGE, this::page);
  }

  /**
   * Reads an answer. It is empty if the lane has not ceded or gave none, and until the heir has its
   * terms: the heir could otherwise issue what that lane has refused. It must be known to whoever
   * sets limits, too. And its time must have reached that lane's, or clocks that lag would date its
   * rows in a closed period.
   */
  static CompletableFuture<Optional<Held>> read(RpcResult result, Lane heir, LaneTime time) {
    Optional<Held> answer = onItsTerms(result, heir);
    return time.reach(answer.map(Held::cededAtMs).orElse(0L))
        .thenApply(reached -> answer.filter(_ -> reached));
  }

  private static Optional<Held> onItsTerms(RpcResult result, Lane heir) {
    return result instanceof RpcResult.Reply(byte[] answer)
        ? Decoder.parse(answer, in -> in.optional(Held::decode))
            .filter(
                held ->
                    heir.machine()
                        .filter(
                            ours ->
                                ours.terms().covers(held.terms())
                                    && ours.terms().settings().lanes() > heir.number())
                        .isPresent())
        : Optional.empty();
  }

  private void held(RpcRequest request) {
    Question question = Decoder.parse(request.body(), Question::decode);
    onceCeded(
        request,
        question.heir(),
        machine -> reply(request, machine, atMs -> held(machine, question, atMs)));
  }

  private CompletableFuture<Optional<Held>> held(
      LaneMachine machine, Question question, long cededAtMs) {
    StoredIds stored = machine.store().ids();
    Function<Iterator<IdState>, Held> answer =
        states ->
            new Held(
                question.ids().stream()
                    .filter(_ -> states.next() != IdState.Unplaced.FREE)
                    .toList(),
                Bookmark.startOf(lane.number()),
                machine.terms(),
                cededAtMs);
    return stored
        .statesOf(question.ids(), stored.completeBelow())
        .thenApply(found -> found.map(List::iterator).map(answer));
  }

  /** The question's one id is where the page begins; see {@link IdPage#next}. */
  private void page(RpcRequest request) {
    Question question = Decoder.parse(request.body(), Question::decode);
    require(question.ids().size() == 1, "a page begins at one place");
    onceCeded(
        request,
        question.heir(),
        machine -> reply(request, machine, atMs -> page(machine, question, atMs)));
  }

  private CompletableFuture<Optional<Held>> page(
      LaneMachine machine, Question question, long cededAtMs) {
    Function<IdPage, Held> answer =
        page ->
            new Held(
                page.ids().stream().filter(id -> IdLanes.takes(question.heir(), id.low())).toList(),
                page.next()
                    .map(next -> new Bookmark(lane.number(), next))
                    .orElse(Bookmark.startOf(lane.number() + 1)),
                machine.terms(),
                cededAtMs);
    return machine
        .store()
        .ids()
        .page(question.ids().getFirst())
        .thenApply(found -> found.map(answer));
  }

  private void onceCeded(RpcRequest request, int heir, Consumer<LaneMachine> then) {
    require(heir >= firstHeir, "ids go only to a later lane that was added");
    loop.execute(
        () -> {
          if (lane.machine()
              .filter(ours -> !ours.cession().covers(heir) && mayCede(ours))
              .isEmpty()) {
            ifCeded(request, heir, then);
          } else {
            lane.replica()
                .submit(new Command.Cede(firstHeir, heir + 1).toBytes())
                .thenRun(() -> loop.execute(() -> ifCeded(request, heir, then)));
          }
        });
  }

  /** A copy of the lane's disks must not speak for the lane, and only the lane itself can issue. */
  private boolean mayCede(LaneMachine machine) {
    return keeper.obstacle(machine.schedule()).isEmpty();
  }

  private void ifCeded(RpcRequest request, int heir, Consumer<LaneMachine> then) {
    lane.machine()
        .filter(machine -> machine.cession().covers(heir))
        .ifPresentOrElse(then, () -> request.reply(NOT_CEDED.toBytes()));
  }

  private void reply(
      RpcRequest request,
      LaneMachine machine,
      LongFunction<CompletableFuture<Optional<Held>>> reader) {
    var _ =
        machine
            .store()
            .whenFindable(machine.cession().slot())
            .thenCombine(timeSince(machine.cession()), (ready, time) -> time.filter(_ -> ready))
            .thenComposeAsync(
                time -> time.map(reader::apply).orElse(completedFuture(Optional.empty())), readers)
            .thenAccept(
                found ->
                    found
                        .<Wire>map(held -> out -> out.optional(Optional.of(held)))
                        .ifPresentOrElse(
                            answer -> request.reply(answer.toBytes()),
                            () -> request.decline("this replica cannot read its ids now")));
  }

  /** The book's time at any moment since a cession. It is read once, since payouts wait for it. */
  private CompletableFuture<Optional<Long>> timeSince(Cession cession) {
    Long known = timesMs.get(cession);
    return known != null
        ? completedFuture(Optional.of(known))
        : lane.readBook(
            StoredBook::timeUtcMs,
            (_, utcMs) -> timesMs.computeIfAbsent(cession, _ -> utcMs),
            readers);
  }
}
