package org.tallyway.sandbox.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

class ProofRequestTest {
  private static final List<Long> SLOTS = List.of(1L, 2L, 3L);
  private static final JsonValue SEALED = parse("{\"status\": \"sealed\"}");
  private static final JsonValue RETRY =
      parse("{\"status\": \"retry\", \"reason\": \"unavailable\", \"retry_after_ms\": 1}");

  private final List<List<Long>> asked = new ArrayList<>();
  private final List<Long> answered = new ArrayList<>();
  private final Counts faults = new Counts();

  @Test
  void aSlotThatTheNodeCannotProveYetIsAskedForAgain() throws Exception {
    long askedAgain = run(Duration.ofDays(1), slot -> slot <= asked.size());

    assertThat(asked).containsExactly(SLOTS, List.of(2L, 3L), List.of(3L));
    assertThat(answered).isEqualTo(SLOTS);
    assertThat(askedAgain).isEqualTo(3);
    assertThat(faults.byName()).isEmpty();
  }

  @Test
  void aSlotThatIsNeverProvedIsAFault() throws Exception {
    run(Duration.ZERO, slot -> slot == 2);

    assertThat(answered).containsExactly(2L);
    assertThat(faults.byName()).isEqualTo(Map.of("a slot was never proved", 2L));
  }

  private long run(Duration patience, LongPredicate isReady) throws InterruptedException {
    return ProofRequest.run(
        SLOTS,
        slots -> {
          asked.add(slots);
          return Optional.of(
              slots.stream().map(slot -> isReady.test(slot) ? SEALED : RETRY).toList());
        },
        patience,
        (slot, _) -> answered.add(slot),
        faults);
  }

  private static JsonValue parse(String json) {
    return Json.parse(json.getBytes(UTF_8));
  }
}
