package org.tallyway.sandbox.bank;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ResultSink;

/**
 * One sandbox bank's keys and rate limit. A key is an attempt, so what it led to is in the books,
 * and outlives a restart. Any thread may call, and callbacks run on any.
 */
final class KeyDesk {
  private final Clearing clearing;

  /** A key whose age is forgotten never expires. */
  private final KeyAges ages = new KeyAges();

  private final Set<AttemptId> inUse = ConcurrentHashMap.newKeySet();
  private volatile KeyTerms terms = KeyTerms.USUAL;
  private long second;
  private long inSecond;
  private long requests;
  private long limited;

  KeyDesk(Clearing clearing) {
    this.clearing = clearing;
  }

  void set(KeyTerms wanted) {
    terms = wanted;
  }

  /** Counts a request, and says whether the rate limit lets it in. */
  synchronized boolean admits(long now) {
    long thisSecond = TimeUnit.NANOSECONDS.toSeconds(now);
    inSecond = thisSecond == second ? inSecond + 1 : 1;
    second = thisSecond;
    boolean admitted = terms.requestsPerSecond() == 0 || inSecond <= terms.requestsPerSecond();
    requests++;
    limited += admitted ? 0 : 1;
    return admitted;
  }

  synchronized void writeCounts(JsonGenerator out) throws IOException {
    out.writeNumberField("requests", requests);
    out.writeNumberField("limited", limited);
  }

  /**
   * Acts on a request with no key, a new one or an expired one, and repeats its answer to any
   * other. A lack of funds is {@code FENCED}, and a key that another request is using {@code
   * NOT_SEEN}. Call it on the loop.
   */
  void take(
      Loop loop, Books.HandOver transfer, boolean keyed, Delays delays, Consumer<Verdict> done) {
    AttemptId key = transfer.attempt();
    if (!inUse.add(key)) {
      done.accept(Verdict.NOT_SEEN);
      return;
    }
    Consumer<Verdict> answer =
        verdict -> {
          inUse.remove(key);
          done.accept(verdict);
        };
    boolean expired = use(key, loop.nanoTime()) || !keyed;
    KeyTerms now = terms;
    if (now.funded() && now.settleMs() == 0 && delays.equals(Delays.NONE) && !expired) {
      if (!clearing.takeNowUnlessSeen(transfer, answer)) {
        answer.accept(Verdict.NOT_SEEN);
      }
      return;
    }
    Consumer<Verdict> goOn =
        earlier -> {
          if (earlier != Verdict.NOT_SEEN && !expired) {
            answer.accept(earlier);
          } else if (now.settleMs() > 0) {
            clearing.hold(loop, transfer, new Delays(now.settleMs(), now.settleMs()), _ -> {});
            answer.accept(Verdict.PENDING);
          } else {
            clear(loop, transfer, delays, answer);
          }
        };
    if (now.funded()) {
      clearing.ask(loop, key, goOn);
    } else if (!clearing.enquire(
        List.of(key), true, earlier -> loop.execute(() -> goOn.accept(earlier.getFirst())))) {
      answer.accept(Verdict.NOT_SEEN);
    }
  }

  private void clear(Loop loop, Books.HandOver transfer, Delays delays, Consumer<Verdict> done) {
    if (!delays.equals(Delays.NONE)) {
      clearing.hold(loop, transfer, delays, done);
    } else if (!clearing.take(
        loop, List.of(transfer), delays, ResultSink.whole(1, all -> done.accept(all.getFirst())))) {
      done.accept(Verdict.NOT_SEEN);
    }
  }

  /** Call it on the loop. */
  void lookUp(Loop loop, AttemptId attempt, Consumer<Verdict> done) {
    if (isHidden(attempt, loop.nanoTime())) {
      done.accept(Verdict.NOT_SEEN);
    } else {
      clearing.ask(loop, attempt, done);
    }
  }

  /** Says whether the key had expired. If so, or if it is new, its life begins. */
  private synchronized boolean use(AttemptId key, long now) {
    long ageMs = ages.of(key, now);
    boolean expired = ageMs >= terms.keyLifeMs();
    if (expired || ageMs == KeyAges.UNKNOWN) {
      ages.begin(key, now);
    }
    return expired;
  }

  private synchronized boolean isHidden(AttemptId key, long now) {
    long ageMs = ages.of(key, now);
    return ageMs != KeyAges.UNKNOWN && ageMs < terms.lookUpLagMs();
  }
}
