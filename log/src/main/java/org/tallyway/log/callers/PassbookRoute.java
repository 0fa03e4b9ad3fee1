package org.tallyway.log.callers;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.tallyway.client.control.PassbookOrder;
import org.tallyway.client.statement.WorkerLinks;
import org.tallyway.log.query.KnownAccounts;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;

/** Makes workers' links. It stores nothing but the order's record, which comes before any link. */
public final class PassbookRoute {
  private static final int REQUESTS_AT_ONCE = 4;

  /** About 15 MB of links. */
  private static final int MOST_PASSBOOKS = 280_000;

  /** An order for more is recorded by its count alone. */
  private static final int MOST_NAMED = 500;

  private record Link(PassbookOrder.Result result, Map<Hash, String> misfits) {
    /** It stands only if each of its misfits has entries. */
    PassbookOrder.Result given(Set<Hash> known) {
      return misfits.entrySet().stream()
          .filter(misfit -> !known.contains(misfit.getKey()))
          .findFirst()
          .map(slip -> refusal(result.worker(), slip.getValue()))
          .orElse(result);
    }
  }

  private record Draft(List<Link> links, List<String> pages, String reason) {}

  private record Made(Response answer, List<String> workers, String reason) {}

  private final Operator operator;
  private final Supplier<Trust> trust;
  private final Acts acts;
  private final KnownAccounts accounts;
  private final Executor worker;
  private final Semaphore places = new Semaphore(REQUESTS_AT_ONCE);

  /**
   * @param worker a thread that no payment waits for
   */
  public PassbookRoute(
      Operator operator,
      Supplier<Trust> trust,
      Acts acts,
      KnownAccounts accounts,
      Executor worker) {
    this.accounts = accounts;
    this.operator = operator;
    this.trust = trust;
    this.acts = acts;
    this.worker = worker;
  }

  public void addTo(Routes routes) {
    routes.post(PassbookOrder.PATH, Routes.Access.PASSBOOK, this::take);
  }

  private void take(Exchange call) {
    if (!places.tryAcquire()) {
      throw Problem.overloaded();
    }
    byte[] body = call.body();
    call.after(
        CompletableFuture.supplyAsync(() -> makeOrRefuse(body), worker)
            .thenCompose(this::finish)
            .thenCompose(made -> record(call, made).thenApply(_ -> made.answer()))
            .whenComplete((_, _) -> places.release()),
        call::respond);
  }

  private CompletableFuture<Void> record(Exchange call, Made made) {
    return acts.record(
        call.caller(),
        "make_passbooks",
        made.reason(),
        out -> {
          out.writeNumberField("count", made.workers().size());
          if (made.workers().size() <= MOST_NAMED) {
            Json.writeList(out, PassbookOrder.WORKERS, made.workers(), JsonGenerator::writeString);
          }
        });
  }

  private Draft makeOrRefuse(byte[] body) {
    try {
      return make(body);
    } catch (JsonException | InvalidException malformed) {
      throw Problem.badRequest(String.valueOf(malformed.getMessage()));
    }
  }

  private Draft make(byte[] body) {
    Trust current = trust.get();
    List<PassbookOrder> orders = new ArrayList<>();
    Map<String, JsonValue> others =
        Json.readRequest(
            body,
            PassbookOrder.WORKERS,
            Set.of(Act.REASON),
            item -> {
              if (orders.size() == PassbookOrder.MOST_ACCOUNTS) {
                throw tooMany();
              }
              orders.add(PassbookOrder.read(item));
            });
    String reason = Act.reason(others.getOrDefault(Act.REASON, JsonValue.absent(Act.REASON)));
    check(orders, current.bankNames().size());
    List<String> pages = WorkerLinks.to("", current);
    if (pages.isEmpty()) {
      throw Problem.unavailable("The trust file lists no watch, so a link would lead nowhere.");
    }
    var maker = new PassbookMaker(operator.banksNow(), current.bankNames());
    List<Link> links = new ArrayList<>();
    for (PassbookOrder order : orders) {
      try {
        String link = pages.getFirst() + maker.make(order).format(current.genesis());
        var made = new PassbookOrder.Result(order.worker(), Optional.of(link), Optional.empty());
        links.add(new Link(made, maker.misfitsIn(order)));
      } catch (InvalidException slip) {
        links.add(new Link(refusal(order.worker(), String.valueOf(slip.getMessage())), Map.of()));
      }
    }
    return new Draft(links, pages, reason);
  }

  private static PassbookOrder.Result refusal(String worker, String detail) {
    return new PassbookOrder.Result(worker, Optional.empty(), Optional.of(detail));
  }

  private CompletableFuture<Made> finish(Draft draft) {
    return accounts
        .among(draft.links().stream().flatMap(link -> link.misfits().keySet().stream()).toList())
        .thenApplyAsync(known -> answer(draft, known), worker);
  }

  private static Made answer(Draft draft, Set<Hash> known) {
    List<PassbookOrder.Result> results =
        draft.links().stream().map(link -> link.given(known)).toList();
    Response answer =
        Response.json(
            out -> {
              Json.writeList(out, ListRequest.RESULTS, results, PassbookOrder.Result::write);
              Json.writeList(out, "pages", draft.pages(), JsonGenerator::writeString);
            });
    return new Made(
        answer.withHeader("cache-control", "no-store"),
        results.stream()
            .filter(result -> result.link().isPresent())
            .map(PassbookOrder.Result::worker)
            .toList(),
        draft.reason());
  }

  private static void check(List<PassbookOrder> orders, int banks) {
    List<PassbookOrder.Account> accounts =
        orders.stream().flatMap(order -> order.accounts().stream()).toList();
    if (accounts.size() > PassbookOrder.MOST_ACCOUNTS
        || accounts.stream().mapToLong(each -> each.bank().isPresent() ? 1 : banks).sum()
            > MOST_PASSBOOKS) {
      throw tooMany();
    } else if (orders.isEmpty()
        || orders.stream()
            .anyMatch(
                order ->
                    order.worker().isEmpty() || order.worker().length() > Decision.MAX_ID_BYTES)) {
      throw Problem.badRequest(
          "Give at least one worker, each with a name of 1 to 128 characters.");
    }
  }

  private static Problem tooMany() {
    return Problem.tooLarge(
        "A request takes up to 10,000 accounts, which make up to 280,000 passbooks at their banks.");
  }
}
