package org.tallyway.log.intake;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.Families;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.refs.FirstReceipts;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ResultSink;

/**
 * Sets apart the rows of a call that have a {@code ref}, and those that they name. Only they wait
 * for a {@link RefCheck}, and all others go straight to their lanes.
 */
final class RefDoor implements Intake {
  /** Calls that name more lanes than this share one room. */
  private static final int MOST_LANES_OF_ROOM = 2;

  private record Way(boolean instant, Set<Integer> lanes) {}

  private final RefLookUp refs;
  private final FirstReceipts firstReceipts;
  private final Intake lanes;

  /** By the lanes that their checks ask first, so that a silent lane fills no room of others. */
  private final Map<Way, CheckRoom> rooms = new ConcurrentHashMap<>();

  RefDoor(RefLookUp refs, FirstReceipts firstReceipts, Intake lanes) {
    this.refs = refs;
    this.firstReceipts = firstReceipts;
    this.lanes = lanes;
  }

  @Override
  public void take(Call call) {
    List<List<Integer>> families = Families.in(call.rows());
    if (families.isEmpty()) {
      lanes.take(call);
      return;
    }
    var linked = new BitSet();
    families.forEach(family -> family.forEach(linked::set));
    var replies = new Replies(call);
    int[] free = IntStream.range(0, call.rows().size()).filter(row -> !linked.get(row)).toArray();
    if (free.length > 0) {
      lanes.take(call.with(call.step(), call.rowsAt(free), replies.of(free)));
    }
    int[] places = linked.stream().toArray();
    check(
        call.with(call.step(), call.rowsAt(places), replies.of(places)),
        Families.inLots(families, Admission.ROUND).stream()
            .map(lot -> lot.stream().mapToInt(row -> Arrays.binarySearch(places, row)).toArray())
            .toList());
  }

  /** The lots hold whole families, and so are checked side by side. */
  private void check(Call call, List<int[]> lots) {
    ResultSink<DecisionResult> logged =
        call.step().pays()
            ? new LinkedPayouts(call, lanes, refs)
            : (row, result) -> call.sink().put(row, new Answer.Decided(result));
    CheckRoom room =
        rooms.computeIfAbsent(wayOf(call), way -> new CheckRoom(refs.loop(), way.instant()));
    room.offer(call.urgency(), lots.stream().map(lot -> checkOf(call, room, lot, logged)).toList());
  }

  /** A family that is too large for one check takes several, one after another. */
  private CheckRoom.Check checkOf(
      Call call, CheckRoom room, int[] lot, ResultSink<DecisionResult> logged) {
    int[] rest = Arrays.copyOfRange(lot, Math.min(lot.length, Admission.ROUND), lot.length);
    List<Decision> rows = call.rowsAt(Arrays.copyOf(lot, lot.length - rest.length));
    Consumer<List<DecisionResult>> tell =
        results -> {
          IntStream.range(0, rows.size()).forEach(i -> logged.put(lot[i], results.get(i)));
          if (call.step().pays() && results.stream().anyMatch(LinkedRows::mustComeAgain)) {
            for (int place : rest) {
              logged.put(place, LinkedRows.behindAnother(call.rows().get(place).id()));
            }
          } else if (rest.length > 0) {
            room.offer(call.urgency(), List.of(checkOf(call, room, rest, logged)));
          }
        };
    Loop loop = call.loop();
    return new CheckRoom.Check(
        rows.size(),
        stay -> loop.execute(() -> decide(call, rows, stay, tell)),
        () ->
            loop.execute(
                () ->
                    tell.accept(
                        rows.stream().map(row -> NoReceiptResults.overloaded(row.id())).toList())));
  }

  private void decide(
      Call call, List<Decision> rows, CheckRoom.Stay stay, Consumer<List<DecisionResult>> tell) {
    Call.Step step = call.step().pays() ? Call.Step.LOG : call.step();
    new RefCheck(
            refs.countedBy(stay::count),
            firstReceipts,
            step.purpose(),
            call.loop(),
            (some, done) -> lanes.take(call.with(step, some, Answer.decided(some.size(), done))))
        .decide(
            rows,
            results -> {
              stay.answered(results.stream().anyMatch(LinkedRows::awaitsRef));
              call.loop().dispatch(() -> tell.accept(results));
            });
  }

  private Way wayOf(Call call) {
    if (!call.urgency().instant()) {
      return new Way(false, Set.of());
    }
    WorkingLanes working = refs.questions().search().working();
    Set<Integer> asked =
        call.rows().stream()
            .flatMap(row -> Stream.concat(Stream.of(row.id()), row.namedIds().stream()))
            .map(id -> working.laneOf(Decision.hashOfId(id)))
            .collect(Collectors.toSet());
    return new Way(true, asked.size() <= MOST_LANES_OF_ROOM ? asked : Set.of());
  }
}
