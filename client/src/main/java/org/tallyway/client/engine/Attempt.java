package org.tallyway.client.engine;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.ListAnswer;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.JsonValue;

/** One request, whose items may be from many deliveries. Each hears of its own as they end. */
final class Attempt<T, R> {
  private static final long BUSY_PAUSE_MILLIS = 50;

  private record Read<R>(R result, JsonValue json) {}

  private final Outbox outbox;
  private final ListApi<T, R> api;
  private final Route route;
  private final Priority priority;
  private final Duration timeout;

  /** An entry is cleared at its result, so that one slow item keeps no neighbour in memory. */
  private final List<Delivery.@Nullable Item<T, R>> items = new ArrayList<>();

  Attempt(Outbox outbox, ListApi<T, R> api, Route route, Priority priority, Duration timeout) {
    this.outbox = outbox;
    this.api = api;
    this.route = route;
    this.priority = priority;
    this.timeout = timeout;
  }

  void add(List<Delivery.Item<T, R>> more) {
    items.addAll(more);
  }

  void send(Server server, boolean fromBacklog) {
    var values = new ArrayList<T>(items.size());
    for (Delivery.Item<T, R> item : items) {
      values.add(requireNonNull(item).value);
      item.delivery.left(item);
    }
    var reading = new Reading(server);
    Request request;
    try {
      request = priority.mark(api.request(server.url(), values, timeout));
    } catch (RuntimeException unfit) {
      // Thrown on, it would strand these items, and those of every attempt that leaves after it.
      reading.refused(Problem.badRequest("The call cannot be made: " + unfit));
      reading.finish();
      return;
    }
    if (fromBacklog) {
      request = request.withHeader(Request.BACKLOG_HEADER, "1");
    }
    server.send(ListAnswer.streamed(request), route::anyUp, reading::part, reading::ended);
  }

  private final class Reading implements ListAnswer.Listener<Read<R>> {
    private final Server server;
    private final ListAnswer<Read<R>> answer;

    /** Those that have had news since they last caught up. */
    private final Set<Delivery<T, R>> told = new LinkedHashSet<>();

    private boolean learned;
    private boolean anyEnded;

    /** The items that were put off for no reason of their own, and the pause that was asked for. */
    private int turnedAway;

    private long askedMillis;

    Reading(Server server) {
      this.server = server;
      answer = new ListAnswer<>(items.size(), json -> new Read<>(api.read(json), json), this);
    }

    void part(Response part) {
      learn(part);
      answer.part(part);
      catchUp();
    }

    void ended(HttpResult result) {
      if (result instanceof HttpResult.Answered(Response response) && response.status() == 200) {
        learn(response);
      }
      switch (answer.end(result)) {
        case HttpResult.Answered(Response response) when response.status() == 200 -> {}
        case HttpResult.Answered(Response response) -> refused(Problem.from(response));
        case HttpResult.NotSent unsent when unsent.wasPushedBack() -> refused(Problem.overloaded());
        case HttpResult.NotSent(String why) ->
            failed(new ListApi.Again("unreachable", 0, false), why);
        case HttpResult.Unknown(String why) when result instanceof HttpResult.Answered -> {
          server.avoid();
          failed(new ListApi.Again("bad_answer", 0, true), server.url() + ": " + why);
        }
        case HttpResult.Unknown(String why) -> failed(new ListApi.Again("no_answer", 0, true), why);
      }
      finish();
    }

    void finish() {
      server.settled(anyEnded);
      if (anyEnded) {
        told.forEach(Delivery::taken);
      }
      if (route.isLane()) {
        paceQueue();
      }
      catchUp();
    }

    /**
     * A node that has failed gets nothing more for now, so only then may the rest go on at once.
     */
    private void paceQueue() {
      RouteQueue queue = outbox.queueOf(route, priority);
      if (anyEnded) {
        queue.progressed();
      }
      if (turnedAway == items.size() && (server.isUp() || !route.anyUp())) {
        queue.pause(askedMillis);
      }
    }

    private void keep(
        Delivery.Item<T, R> item, ListApi.Again again, Outcome<R> standing, boolean ofLane) {
      anyEnded |= !item.delivery.keep(item, again, standing, !ofLane);
      told.add(item.delivery);
    }

    @Override
    public void result(int index, Read<R> read) {
      Delivery.Item<T, R> item = requireNonNull(items.get(index));
      Outcome<R> outcome = new Outcome.Answered<>(read.result());
      Optional<ListApi.Again> again = api.judge(item.value, read.result(), server);
      // First, or a caller that throws would hear of this item again when the request ends.
      items.set(index, null);
      told.add(item.delivery);
      if (again.isEmpty()) {
        item.delivery.end(item, outcome);
        anyEnded = true;
        server.settled(true);
      } else {
        item.value = api.again(item.value, read.json());
        Outcome<R> standing =
            api.looksFinal(read.result())
                ? new Outcome.NotSent<>(
                    server.url() + " cannot take it, and another node has yet to answer")
                : outcome;
        if (api.speaksOfLane(read.result())) {
          turnedAway++;
          askedMillis = Math.max(askedMillis, again.get().afterMillis());
        }
        keep(item, again.get(), standing, route.awaitsLeader());
      }
    }

    @Override
    public void taken() {
      unanswered().stream().map(item -> item.delivery).distinct().forEach(Delivery::taken);
    }

    private void learn(Response response) {
      if (!learned) {
        learned = true;
        api.learn(route, server, response);
      }
    }

    private void refused(Problem problem) {
      String why = server.url() + ": " + problem.detail();
      if (problem.status() == 429) {
        failed(new ListApi.Again(problem.reason(), BUSY_PAUSE_MILLIS, false), why);
      } else if (problem.status() >= 500) {
        // A proxy's 503 may come after the node has acted; only the node's own says it did not.
        boolean untouched = problem.reason().equals(Problem.UNAVAILABLE);
        server.avoid();
        failed(new ListApi.Again(problem.reason(), 0, !untouched), why);
      } else {
        var whole = new Problem(problem.status(), problem.reason(), why);
        if (problem.status() == 401) {
          // It may be the only one that lacks the newest token, or runs another release.
          server.avoid();
        }
        for (Delivery.Item<T, R> item : unanswered()) {
          item.delivery.refuse(item, whole);
          told.add(item.delivery);
        }
      }
    }

    private void failed(ListApi.Again again, String why) {
      Outcome<R> outcome =
          again.mayHaveHappened() ? new Outcome.Unknown<>(why) : new Outcome.NotSent<>(why);
      for (Delivery.Item<T, R> item : unanswered()) {
        keep(item, again, outcome, route.isLane());
      }
      turnedAway = items.size();
      askedMillis = again.afterMillis();
    }

    private List<Delivery.Item<T, R>> unanswered() {
      return items.stream().filter(Objects::nonNull).toList();
    }

    private void catchUp() {
      told.forEach(Delivery::caughtUp);
      told.clear();
    }
  }
}
