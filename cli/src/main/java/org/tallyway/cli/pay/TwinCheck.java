package org.tallyway.cli.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.payout.BareIds;
import org.tallyway.client.payout.IdMarks;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PlainIds;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.Slips;
import org.tallyway.runtime.http.Problem;

/**
 * Keeps back the JSON lines whose ids are logged in another spelling for the same worker or
 * account. Lines may trickle in, so it checks each chunk as that leaves, and compares it with the
 * chunks that are still out (journal/ids-that-come-again.md).
 */
final class TwinCheck {
  private static final int CHECKS_AT_ONCE = 4;
  private static final String ADVICE = " If this is another payment, send it with --exact-ids.";

  /** Sends some rows, and runs {@code underWay} once. */
  interface Sender<R> {
    CompletableFuture<List<Outcome<R>>> send(List<Decision> rows, Runnable underWay);
  }

  private final Function<List<String>, Set<String>> logged;
  private final Function<List<Spelling>, Respelt> spellings;
  private final Function<String, Optional<Payout>> lookUp;
  private final Executor threads =
      Executors.newFixedThreadPool(
          CHECKS_AT_ONCE, Thread.ofPlatform().daemon().name("twins").factory());

  /** By its marks, the id of each row that the log may not have yet. */
  private final Map<String, String> out = new ConcurrentHashMap<>();

  private final Map<Decision, DecisionResult.Refused> refusals = new ConcurrentHashMap<>();
  private CompletableFuture<?> lastSent = CompletableFuture.completedFuture(true);

  /** Each function blocks, and throws a {@link Problem} if it gets no answer. */
  TwinCheck(
      Function<List<String>, Set<String>> logged,
      Function<List<Spelling>, Respelt> spellings,
      Function<String, Optional<Payout>> lookUp) {
    this.logged = logged;
    this.spellings = spellings;
    this.lookUp = lookUp;
  }

  /**
   * Sends the others, after those of every earlier call. A row that is kept back reads as not sent,
   * and may have a {@link #refusalOf refusal}. One thread calls it.
   */
  <R> CompletableFuture<List<Outcome<R>>> send(
      List<Decision> rows, Duration patience, Runnable underWay, Sender<R> sender) {
    Map<Decision, String> twinsOut = new HashMap<>();
    for (Decision row : rows) {
      List<String> marks = marksOf(row);
      marks.stream()
          .map(out::get)
          .filter(id -> id != null && !id.equals(row.id()))
          .findFirst()
          .ifPresentOrElse(
              twin -> twinsOut.put(row, twin),
              () -> {
                if (Slips.inId(row.id()).isEmpty()) {
                  marks.forEach(mark -> out.put(mark, row.id()));
                }
              });
    }
    var checked = CompletableFuture.supplyAsync(() -> keptBack(rows, twinsOut, patience), threads);
    var started =
        lastSent.thenCombine(
            checked,
            (_, kept) -> {
              List<Decision> rest = rows.stream().filter(row -> !kept.contains(row)).toList();
              if (rest.isEmpty()) {
                underWay.run();
              }
              return (rest.isEmpty()
                      ? CompletableFuture.completedFuture(List.<Outcome<R>>of())
                      : sender.send(rest, underWay))
                  .thenApply(outcomes -> merged(rows, kept, outcomes.iterator()));
            });
    lastSent = started;
    return started.thenCompose(outcomes -> outcomes);
  }

  /** Its line says that the outcome is unknown, so that nobody takes the wage for unpaid. */
  Optional<ResultLine> refusalOf(Row.Send<Decision> row) {
    return Optional.ofNullable(refusals.get(row.item()))
        .map(
            refusal ->
                ResultLine.of(
                    row.line(),
                    null,
                    Ending.REFUSED,
                    to -> {
                      DecisionResultJson.writeFields(to, refusal);
                      to.writeStringField("outcome", PaymentOutcome.UNKNOWN.code());
                    }));
  }

  private <R> List<Outcome<R>> merged(
      List<Decision> rows, Set<Decision> kept, Iterator<Outcome<R>> ofRest) {
    List<Outcome<R>> outcomes = new ArrayList<>();
    for (Decision row : rows) {
      outcomes.add(
          kept.contains(row)
              ? new Outcome.NotSent<>(
                  "The log cannot say whether it has this id in another spelling. See `tallyway status`, and run the file again.")
              : ofRest.next());
      if (!(outcomes.getLast() instanceof Outcome.Unknown)) {
        marksOf(row).forEach(mark -> out.remove(mark, row.id()));
      }
    }
    return outcomes;
  }

  private Set<Decision> keptBack(
      List<Decision> rows, Map<Decision, String> twinsOut, Duration patience) {
    var log =
        new LoggedIds(
            logged,
            rows.stream().allMatch(TwinCheck::goesUnchecked) ? this::unlessDown : spellings,
            patience);
    Respelt respelt = log.respeltAmong(rows.stream().map(Spelling::of).toList());
    List<Decision> alike =
        rows.stream()
            .filter(row -> twinsOut.containsKey(row) || respelt.found().contains(row.id()))
            .toList();
    // An id that has a receipt of its own keeps it, and the log names a slip better than this
    // could.
    Set<String> own = log.among(alike.stream().map(Decision::id));
    Set<Decision> kept = new HashSet<>();
    for (Decision row : rows) {
      if (own.contains(row.id()) || Slips.inId(row.id()).isPresent()) {
        continue;
      }
      String twin = twinsOut.getOrDefault(row, respelt.heldAs().get(row.id()));
      boolean isTwin =
          twinsOut.containsKey(row)
              || (respelt.found().contains(row.id())
                  && (twin == null || mayBeOnePersons(row, twin)));
      if (isTwin && log.silence().isEmpty()) {
        refusals.put(row, refusal(row.id(), twin));
      }
      if (isTwin
          || (!goesUnchecked(row)
              && (log.silence().isPresent() || respelt.unchecked().contains(row.id())))) {
        kept.add(row);
      }
    }
    return kept;
  }

  /** The check needs every lane, and one that is down must not hold up an engine's usual ids. */
  private static boolean goesUnchecked(Decision row) {
    return BareIds.of(row.id()).allMatch(row.id()::equals);
  }

  private Respelt unlessDown(List<Spelling> rows) {
    try {
      return spellings.apply(rows);
    } catch (Problem problem) {
      if (problem.status() == 429 || problem.reason().equals(Problem.overloaded().reason())) {
        throw problem;
      }
      return Respelt.NONE;
    }
  }

  /** A bar has no person, and neither has a decision that cannot be read. */
  private boolean mayBeOnePersons(Decision row, String twin) {
    try {
      return lookUp
          .apply(twin)
          .flatMap(Payout::decision)
          .map(
              earlier ->
                  !Collections.disjoint(
                      marksOf(row),
                      IdMarks.ofPerson(row.id(), earlier.worker(), earlier.account())))
          .orElse(true);
    } catch (Problem unanswered) {
      return true;
    }
  }

  /** A number's bare form keeps its leading zeros. */
  private static List<String> marksOf(Decision row) {
    return Stream.of(row.id(), PlainIds.of(row.id()))
        .distinct()
        .flatMap(id -> IdMarks.ofPerson(id, row.worker(), row.account()).stream())
        .distinct()
        .toList();
  }

  private static DecisionResult.Refused refusal(String id, @Nullable String twin) {
    return new DecisionResult.Refused(
        id,
        DecisionResult.Refusal.ID_CONFLICT,
        (twin == null
                ? "An earlier decision for this worker or account, or a cancellation, has this id in another spelling. See `tallyway search --worker`"
                : "An earlier decision for this worker or account, or a cancellation, has the id %s. Give that to `tallyway payout --id`"
                    .formatted(twin))
            + " before you pay under a new id."
            + ADVICE);
  }
}
