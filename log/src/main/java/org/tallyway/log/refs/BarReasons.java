package org.tallyway.log.refs;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.json.Codes;

/**
 * Keeps why an id was barred for the decision that it names, since a bar has no room for that. The
 * reason is a second bar, on a name that no decision can have. Any thread may ask, and no future
 * fails.
 */
public record BarReasons(RefLookUp refs) {
  /** A bar by itself reads as invalid. */
  private static final List<Refusal> KEPT =
      List.of(Refusal.OVER_REF, Refusal.ALREADY_REPLACED, Refusal.NOT_REPLACEABLE);

  /**
   * Bars the ids, and gives those that are known to be barred in time. A reason's lane need not
   * answer.
   */
  public CompletableFuture<Set<String>> bar(
      List<DecisionResult.Refused> refusals, Duration patience) {
    List<String> reasons =
        refusals.stream()
            .filter(each -> KEPT.contains(each.reason()))
            .map(each -> nameOf(idOf(each), each.reason()))
            .toList();
    return refs.bar(refusals.stream().map(BarReasons::idOf).toList(), patience)
        .thenCombine(refs.bar(reasons, patience), (ids, _) -> ids);
  }

  /** By id, the refusals that barred some of these. Empty if a lane does not say. */
  public CompletableFuture<Optional<Map<String, DecisionResult>>> of(List<String> ids) {
    return refs.questions()
        .search()
        .exactly(
            ids.stream().flatMap(id -> KEPT.stream().map(reason -> nameOf(id, reason))).toList())
        .handle((found, _) -> Optional.ofNullable(found).map(all -> refusalsIn(all.barred(), ids)));
  }

  private static Map<String, DecisionResult> refusalsIn(Set<String> barred, List<String> ids) {
    Map<String, DecisionResult> refusals = new HashMap<>();
    for (String id : ids) {
      KEPT.stream()
          .filter(reason -> barred.contains(nameOf(id, reason)))
          .findFirst()
          .ifPresent(
              reason ->
                  refusals.put(
                      id,
                      new DecisionResult.Refused(
                          id,
                          reason,
                          "a decision with this id could not follow the one that it named, so this id is barred")));
    }
    return refusals;
  }

  private static String idOf(DecisionResult refusal) {
    return Objects.requireNonNull(refusal.id());
  }

  /** This is stored. */
  private static String nameOf(String id, Refusal reason) {
    return Codes.of(reason) + "\n" + Decision.hashOfId(id).hex();
  }
}
