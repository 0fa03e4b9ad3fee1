package org.tallyway.log.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.rpc.RpcMethod;

/** Follows ids to the lanes that answer for them. It fails as {@link Questions} does. */
public record IdSearch(Questions questions, WorkingLanes working) {
  /** The ids in a leader's answer that are barred in its lane. */
  static final String BARRED = "barred";

  /** Those whose entries are lost for good. */
  static final String GIVEN_UP = "given_up_ids";

  /** Each id as it is written. */
  public CompletableFuture<FoundIds> exactly(List<String> ids) {
    return ask(LaneAnswers.FIND, ids);
  }

  /** The same, without asking the ledger, so an outcome may be out of date. */
  CompletableFuture<FoundIds> asLogged(List<String> ids) {
    return ask(LaneAnswers.FIND_LOGGED, ids);
  }

  /** Each id as it is written, or else in its other Unicode forms. */
  public CompletableFuture<FoundIds> inAnyForm(List<String> ids) {
    return inAnyForm(LaneAnswers.FIND, ids);
  }

  /** The same, with outcomes that are unknown if the ledger is slow. */
  public CompletableFuture<FoundIds> briefly(List<String> ids) {
    return inAnyForm(LaneAnswers.FIND_BRIEFLY, ids);
  }

  public CompletableFuture<FoundIds> inAnyForm(RpcMethod method, List<String> ids) {
    return ask(method, ids).thenCompose(found -> askOfRest(found, ids, method, IdForms::others));
  }

  /**
   * The same, but bars each id that is free, in the one form that could still get a slot. A bar
   * that a look-up found is asked about again, since it may not last yet.
   */
  public CompletableFuture<FoundIds> orBar(List<String> ids) {
    return inAnyForm(ids).thenCompose(found -> barRest(found, ids));
  }

  /** The same, for ids that {@link #inAnyForm} has just looked up. */
  public CompletableFuture<FoundIds> barRest(FoundIds found, List<String> ids) {
    return askOfRest(found.withoutBars(), ids, LaneAnswers.BAR, IdSearch::formToBar);
  }

  /** An id that grows too long when it is composed has no such form. */
  private static List<String> formToBar(String id) {
    String composed = IdForms.composed(id);
    return List.of(IdForms.others(id).contains(composed) ? composed : id);
  }

  private CompletableFuture<FoundIds> askOfRest(
      FoundIds found, List<String> ids, RpcMethod method, Function<String, List<String>> formsOf) {
    List<String> rest = ids.stream().filter(found::lacks).toList();
    return ask(method, rest.stream().flatMap(id -> formsOf.apply(id).stream()).toList())
        .thenApply(more -> found.and(more.under(rest, formsOf)));
  }

  private CompletableFuture<FoundIds> ask(RpcMethod method, List<String> ids) {
    return follow(
        method,
        ids.stream()
            .filter(id -> id.getBytes(UTF_8).length <= Decision.MAX_ID_BYTES)
            .distinct()
            .map(id -> new Lead(id, working.laneOf(Decision.hashOfId(id))))
            .toList(),
        WorkingLanes.MAX_HOPS);
  }

  private CompletableFuture<FoundIds> follow(RpcMethod method, List<Lead> leads, int hopsLeft) {
    if (leads.isEmpty()) {
      return CompletableFuture.completedFuture(FoundIds.NONE);
    }
    if (hopsLeft < 0) {
      return CompletableFuture.failedFuture(Questions.noLeader());
    }
    List<CompletableFuture<JsonValue>> replies = new ArrayList<>();
    leads.stream()
        .collect(
            Collectors.groupingBy(
                Lead::lane, TreeMap::new, Collectors.mapping(Lead::id, Collectors.toList())))
        .forEach(
            (lane, own) -> {
              // With their other forms, a request's ids may be more than one list can hold.
              for (int from = 0; from < own.size(); from += ListRequest.MAX_ITEMS) {
                var part = own.subList(from, Math.min(own.size(), from + ListRequest.MAX_ITEMS));
                replies.add(questions.ask(lane, method, out -> out.list(part, Encoder::text)));
              }
            });
    return Questions.all(replies)
        .thenCompose(
            pages ->
                follow(method, Questions.listed(pages, Lead.FIELD, Lead::read), hopsLeft - 1)
                    .thenApply(read(pages)::and));
  }

  private static FoundIds read(List<JsonValue> pages) {
    return new FoundIds(
        Questions.listed(pages, "payouts", Payout::read).stream()
            .collect(Collectors.toMap(Payout::id, payout -> payout)),
        Set.copyOf(Questions.listed(pages, BARRED, JsonValue::text)),
        Set.copyOf(Questions.listed(pages, GIVEN_UP, JsonValue::text)),
        ReturnDates.read(pages));
  }
}
