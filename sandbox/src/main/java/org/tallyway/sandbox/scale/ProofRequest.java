package org.tallyway.sandbox.scale;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.JsonValue;

/**
 * Asks for some slots' proofs as the API tells a caller to. A node answers {@code retry} for a slot
 * whose store is slow, and a test store is as slow as the processors that make its objects.
 */
final class ProofRequest {
  private ProofRequest() {}

  /**
   * @param ask gives a result for each slot, or nothing if the request failed
   * @param patience for how long slots are asked for again while none of them is answered
   * @param answered is given each result that is not {@code retry}
   * @return how many slots were asked for again
   */
  static long run(
      List<Long> slots,
      Function<List<Long>, Optional<List<JsonValue>>> ask,
      Duration patience,
      BiConsumer<Long, JsonValue> answered,
      Counts faults)
      throws InterruptedException {
    long askedAgain = 0;
    var sinceProgress = new Stopwatch();
    for (List<Long> open = slots; ; askedAgain += open.size()) {
      List<JsonValue> results = ask.apply(open).orElse(null);
      if (results == null) {
        faults.add("a request for proofs failed");
        return askedAgain;
      }
      var later = new ArrayList<Long>();
      long pauseMillis = 0;
      for (int i = 0; i < open.size(); i++) {
        JsonValue result = results.get(i);
        if (result.text("status").equals(Results.RETRY)) {
          later.add(open.get(i));
          pauseMillis = Math.max(pauseMillis, result.number("retry_after_ms"));
        } else {
          answered.accept(open.get(i), result);
          sinceProgress = new Stopwatch();
        }
      }
      if (later.isEmpty() || sinceProgress.isPast(patience)) {
        later.forEach(_ -> faults.add("a slot was never proved"));
        return askedAgain;
      }
      Thread.sleep(pauseMillis);
      open = later;
    }
  }
}
