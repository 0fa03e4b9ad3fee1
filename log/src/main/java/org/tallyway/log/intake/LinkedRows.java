package org.tallyway.log.intake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.runtime.json.Codes;

/** The rows of a list that name one another, once their lanes have answered. */
final class LinkedRows {
  static final RefVerdict.Wait NOT_ALL_LOGGED =
      new RefVerdict.Wait(
          "A decision of this list that it depends on may not be logged. Send both again.",
          RefVerdict.Cause.UNHEARD);

  private static final String NO_PLACE_YET =
      "It is logged, but may not have its place among those that name the same decision. Send it again.";

  private static final long RETRY_MILLIS = 200;
  private static final String AGAIN = Codes.of(DecisionResult.Delay.AWAITING_REF);

  private final List<Decision> rows;
  private final List<DecisionResult> answers;

  /** The places of the rows that name each id. */
  private final Map<String, List<Integer>> naming = new HashMap<>();

  /**
   * A row may have no part while the one that it names must be sent again. So it is not
   * acknowledged either, and both come again in their order.
   */
  LinkedRows(List<Decision> rows, List<DecisionResult> results) {
    this.rows = rows;
    answers = new ArrayList<>(results);
    Queue<Integer> open = new ArrayDeque<>();
    for (int place = 0; place < rows.size(); place++) {
      String ref = rows.get(place).ref();
      if (ref != null) {
        naming.computeIfAbsent(IdForms.composed(ref), _ -> new ArrayList<>()).add(place);
      }
      if (isOpen(place)) {
        open.add(place);
      }
    }
    Set<String> seen = new HashSet<>();
    while (!open.isEmpty()) {
      String id = idAt(open.remove());
      if (seen.add(id)) {
        for (int place : naming.getOrDefault(id, List.of())) {
          if (isLogged(place)) {
            answers.set(
                place,
                new DecisionResult.Unknown(rows.get(place).id(), AGAIN, NOT_ALL_LOGGED.detail()));
            open.add(place);
          }
        }
      }
    }
  }

  /**
   * A row that is logged, and may have neither its part nor a turn, is not acknowledged: a payout
   * that came after that could get ahead of it.
   */
  List<DecisionResult> answers(Set<String> unplaced) {
    return places()
        .mapToObj(
            place ->
                isLogged(place) && unplaced.contains(rows.get(place).id())
                    ? new DecisionResult.Unknown(rows.get(place).id(), AGAIN, NO_PLACE_YET)
                    : answers.get(place))
        .toList();
  }

  /**
   * Those that are logged, if the rows that they name are too, or their ids are in {@code also}.
   */
  List<Decision> namingLoggedRows(Set<String> also) {
    Stream<Integer> linked =
        places()
            .filter(this::isLogged)
            .mapToObj(this::idAt)
            .distinct()
            .flatMap(id -> naming.getOrDefault(id, List.of()).stream());
    Stream<Integer> others =
        places()
            .filter(place -> rows.get(place).ref() != null && also.contains(rows.get(place).id()))
            .boxed();
    return Stream.concat(linked, others)
        .distinct()
        .filter(this::isLogged)
        .sorted()
        .map(rows::get)
        .toList();
  }

  /** Those of some ids that were logged before, and so got no receipt from their lanes. */
  List<String> repeatsAmong(Set<String> ids) {
    return answers.stream()
        .filter(each -> each instanceof DecisionResult.Issued issued && issued.receipt().isEmpty())
        .map(DecisionResult::id)
        .filter(ids::contains)
        .toList();
  }

  /** For a row that is not logged, since an earlier one of its family must come again. */
  static DecisionResult behindAnother(String id) {
    return new DecisionResult.Retry(
        id, DecisionResult.Delay.AWAITING_REF, NOT_ALL_LOGGED.detail(), RETRY_MILLIS);
  }

  static DecisionResult beyondItsTurns(String id) {
    return new DecisionResult.Retry(
        id,
        DecisionResult.Delay.AWAITING_REF,
        "Many rows of this list draw on one decision, and take turns. Send the rest again, in order.",
        0);
  }

  /** Whether a row must be sent again for want of a verdict on its {@code ref}, or of its place. */
  static boolean awaitsRef(DecisionResult result) {
    return (result instanceof DecisionResult.Unknown unknown && unknown.reason().equals(AGAIN))
        || (result instanceof DecisionResult.Retry retry
            && retry.reason() == DecisionResult.Delay.AWAITING_REF);
  }

  /** Whether a row that has a {@code ref}, or that one names, must be sent again. */
  boolean anyLeftOpen() {
    return places()
        .filter(this::isOpen)
        .anyMatch(place -> rows.get(place).ref() != null || naming.containsKey(idAt(place)));
  }

  /** Why rows of a later turn must wait, if one that they name must be sent again. */
  Optional<RefVerdict> leaveOpenWhatIsNamedBy(List<Decision> later) {
    Set<String> named = new HashSet<>();
    later.forEach(row -> row.namedIds().forEach(id -> named.add(IdForms.composed(id))));
    return places().filter(this::isOpen).mapToObj(this::idAt).anyMatch(named::contains)
        ? Optional.of(NOT_ALL_LOGGED)
        : Optional.empty();
  }

  private IntStream places() {
    return IntStream.range(0, rows.size());
  }

  private String idAt(int place) {
    return IdForms.composed(rows.get(place).id());
  }

  private boolean isOpen(int place) {
    return mustComeAgain(answers.get(place));
  }

  /** Any other "unknown" has its slot. */
  static boolean mustComeAgain(DecisionResult result) {
    return result instanceof DecisionResult.Retry
        || (result instanceof DecisionResult.Unknown unknown
            && (unknown.reason().equals(NoReceiptResults.LEADER_CHANGED)
                || unknown.reason().equals(AGAIN)));
  }

  private boolean isLogged(int place) {
    return !isOpen(place) && !(answers.get(place) instanceof DecisionResult.Refused);
  }
}
