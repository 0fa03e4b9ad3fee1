package org.tallyway.log.link;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.ListAnswer;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.JsonValue;

/**
 * Puts a list to the gateways, in a call that is safe to repeat, and again for the items that have
 * no final answer, until time is up. Nothing that it sends pays. Used on one loop.
 *
 * @param <T> an item
 * @param <R> a gateway's answer for one
 */
final class ListQuestion<T, R> {
  /** One route of the gateways. */
  interface Form<T, R> {
    Request request(URI gateway, List<T> items, Duration timeout);

    R read(JsonValue result);

    /** Empty if the answer is final, and otherwise the pause before the item is put again. */
    OptionalLong pauseMillisAfter(R answer);

    /** Whether an answer that is not final says that the call may have taken effect. */
    default boolean isDoubt(R answer) {
      return false;
    }
  }

  static final int MOST_IN_REQUEST = 2000;
  private static final long LONGEST_BACKOFF_MILLIS = 200;

  private final Loop loop;
  private final GatewayLink link;
  private final Form<T, R> form;
  private final List<T> items;
  private final Consumer<List<Outcome<R>>> done;
  private final long deadline;
  private final Loop.Timer timer;

  /** What to tell of each item if time runs out now. */
  private final List<Outcome<R>> outcomes;

  private final BitSet open = new BitSet();
  private final BitSet out = new BitSet();

  /** "Nothing was done" speaks for one request, so it never replaces an earlier doubt. */
  private final BitSet doubted = new BitSet();

  private ListQuestion(
      Loop loop,
      GatewayLink link,
      Form<T, R> form,
      List<T> items,
      Duration patience,
      Consumer<List<Outcome<R>>> done) {
    this.loop = loop;
    this.link = link;
    this.form = form;
    this.items = items;
    this.done = done;
    deadline = loop.nanoTime() + patience.toNanos();
    timer = loop.schedule(patience, this::timeIsUp);
    outcomes = new ArrayList<>(Collections.nCopies(items.size(), new Outcome.NotSent<>("no time")));
    open.set(0, items.size());
  }

  /** Calls back once, on the loop, with an outcome for each item. There must be some. */
  static <T, R> void ask(
      Loop loop,
      GatewayLink link,
      Form<T, R> form,
      List<T> items,
      Duration patience,
      Consumer<List<Outcome<R>>> done) {
    var question = new ListQuestion<>(loop, link, form, items, patience, done);
    for (int from = 0; from < items.size(); from += MOST_IN_REQUEST) {
      question.send(
          IntStream.range(from, Math.min(items.size(), from + MOST_IN_REQUEST)).toArray(), 0);
    }
  }

  private void send(int[] indexes, int round) {
    long leftNanos = deadline - loop.nanoTime();
    if (open.isEmpty() || (round > 0 && leftNanos <= 0)) {
      return;
    }
    var attempt = new Attempt(indexes, round);
    List<T> some = Arrays.stream(indexes).mapToObj(items::get).toList();
    Duration timeout = GatewayLink.timeoutWithin(Duration.ofNanos(leftNanos));
    Arrays.stream(indexes).forEach(out::set);
    link.ask(
        gateway ->
            Priority.ofList(some.size())
                .mark(ListAnswer.streamed(form.request(gateway, some, timeout))),
        attempt.answer::part,
        attempt::ended);
  }

  private void timeIsUp() {
    out.stream()
        .filter(index -> !doubted.get(index))
        .forEach(index -> outcomes.set(index, new Outcome.Unknown<>("no answer in time")));
    end(0, items.size());
  }

  private void end(int from, int to) {
    if (!open.isEmpty()) {
      open.clear(from, to);
      if (open.isEmpty()) {
        timer.cancel();
        done.accept(outcomes);
      }
    }
  }

  private final class Attempt implements ListAnswer.Listener<R> {
    private final int[] indexes;
    private final int round;
    private final ListAnswer<R> answer;
    private long pauseMillis = Long.MAX_VALUE;

    Attempt(int[] indexes, int round) {
      this.indexes = indexes;
      this.round = round;
      answer = new ListAnswer<>(indexes.length, form::read, this);
    }

    @Override
    public void result(int place, R result) {
      int index = indexes[place];
      if (!open.get(index)) {
        return;
      }
      OptionalLong pause = form.pauseMillisAfter(result);
      if (pause.isPresent()) {
        note(index, new Outcome.Answered<>(result), form.isDoubt(result));
        pauseMillis = Math.min(pauseMillis, pause.getAsLong());
      } else {
        note(index, new Outcome.Answered<>(result), true);
        end(index, index + 1);
      }
    }

    private void note(int index, Outcome<R> outcome, boolean mayHaveHappened) {
      out.clear(index);
      if (mayHaveHappened || !doubted.get(index)) {
        outcomes.set(index, outcome);
      }
      doubted.set(index, doubted.get(index) || mayHaveHappened);
    }

    void ended(HttpResult result) {
      switch (answer.end(result)) {
        case HttpResult.Answered(Response response) when response.status() == 200 -> {}
        case HttpResult.Answered(Response response) -> refused(Problem.from(response));
        case HttpResult.NotSent(String why) -> failed(why, false);
        case HttpResult.Unknown(String why) -> failed(why, true);
      }
      int[] again = Arrays.stream(indexes).filter(open::get).toArray();
      if (again.length > 0) {
        long backoffMillis = Math.min(LONGEST_BACKOFF_MILLIS, 5L * round * round);
        loop.schedule(
            Duration.ofMillis(Math.max(pauseMillis, backoffMillis)), () -> send(again, round + 1));
      }
    }

    private void refused(Problem problem) {
      if (problem.status() == 429 || problem.status() >= 500) {
        failed(problem.detail(), GatewayLink.mayHaveActed(problem));
      } else {
        failed("A gateway refuses this log node: " + problem.detail(), false);
        Arrays.stream(indexes).forEach(index -> end(index, index + 1));
      }
    }

    private void failed(String why, boolean mayHaveHappened) {
      pauseMillis = 0;
      Outcome<R> outcome =
          mayHaveHappened ? new Outcome.Unknown<>(why) : new Outcome.NotSent<>(why);
      for (int place = 0; place < indexes.length; place++) {
        if (open.get(indexes[place]) && !answer.hasHeard(place)) {
          note(indexes[place], outcome, mayHaveHappened);
        }
      }
    }
  }
}
