package org.tallyway.runtime.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StageTest {
  private long now;
  private final Stage stage =
      new Stage(() -> now, Duration.ofSeconds(5), new Stage.Limits(2, 1), new Stage.Limits(2, 3));
  private final List<String> heard = new ArrayList<>();

  @Test
  void aSteadyLoadOfLightJobsDoesNotKeepAHeavyOneOut() {
    List.of("a", "b", "c", "d").forEach(name -> offer(Urgency.BULK, name));
    stage.offer(
        Urgency.BULK, new Stage.Job(3, () -> heard.add("heavy"), () -> heard.add("heavy refused")));
    offer(Urgency.BULK, "e");
    stage.finished(Urgency.BULK, 2);
    stage.finished(Urgency.BULK, 2);

    assertThat(heard).containsExactly("a", "b", "e refused", "c", "d", "heavy");
  }

  @Test
  void whatFindsItsLineFullIsRefusedAtOnceAndTheOtherLineIsUntouched() {
    List.of("a", "b", "c", "d", "e", "f").forEach(name -> offer(Urgency.BULK, name));
    offer(Urgency.INSTANT, "cash-out");
    stage.finished(Urgency.BULK, 1);

    assertThat(heard).containsExactly("a", "b", "f refused", "cash-out", "c");
  }

  @Test
  void workWhoseCallerHasGoneIsNeverStarted() {
    var gone = new AtomicBoolean();
    offer(Urgency.BULK, "a");
    offer(Urgency.BULK, "b");
    offer(new Urgency(false, gone::get), "c");
    offer(Urgency.BULK, "d");
    gone.set(true);
    stage.finished(Urgency.BULK, 1);

    assertThat(heard).containsExactly("a", "b", "c refused", "d");
  }

  @Test
  void nothingWaitsLongerThanThePatience() {
    List.of("a", "b", "c").forEach(name -> offer(Urgency.INSTANT, name));
    now += Duration.ofSeconds(6).toNanos();
    stage.review();

    assertThat(heard).containsExactly("a", "b", "c refused");
    assertThat(stage.tryStart(Urgency.INSTANT, 1)).isFalse();
    stage.finished(Urgency.INSTANT, 1);
    assertThat(stage.tryStart(Urgency.INSTANT, 1)).isTrue();
  }

  private void offer(Urgency urgency, String name) {
    stage.offer(
        urgency, new Stage.Job(1, () -> heard.add(name), () -> heard.add(name + " refused")));
  }
}
