package org.tallyway.log.lanes;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.tallyway.log.ids.InheritedIds.Bookmark;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.metrics.Metrics;

/**
 * Fills the inherited ids of one replica of an added lane, from each earlier lane in turn. It goes
 * on from what the replica's files hold, so a restart or a repair needs nothing more.
 */
public final class Copier {
  private static final Duration IDLE_PAUSE = Duration.ofMillis(250);

  /** A page is followed by this many times its own time, so a busy lane is asked less often. */
  private static final int REST = 4;

  private final Lane lane;
  private final WorkingLanes working;
  private final Leaders leaders;
  private final LaneTime time;
  private final Loop loop;
  private final Executor writer;

  public Copier(Lane lane, WorkingLanes working, Leaders leaders, Executor writer) {
    this.lane = lane;
    this.working = working;
    this.leaders = leaders;
    time = new LaneTime(leaders, lane.number());
    loop = leaders.loop();
    this.writer = writer;
  }

  public void start(Metrics metrics) {
    metrics.gauge(
        "tallyway_log_earlier_lanes_to_copy",
        "The earlier lanes whose ids this replica has not copied yet, and so must ask.",
        this::lanesLeft);
    loop.execute(this::step);
  }

  private int lanesLeft() {
    return lane.number()
        - lane.machine().map(machine -> machine.store().inherited().bookmark().lane()).orElse(0);
  }

  /** Asking makes a lane cede, so it waits until this lane can take the ids. */
  private void step() {
    Optional<LaneStore> store = lane.machine().map(LaneMachine::store);
    if (store.filter(ours -> ours.inherited().bookmark().lane() < lane.number()).isPresent()
        && working.count() > lane.number()) {
      fetch(store.get());
    } else {
      loop.schedule(IDLE_PAUSE, this::step);
    }
  }

  private void fetch(LaneStore store) {
    Bookmark at = store.inherited().bookmark();
    long began = loop.nanoTime();
    leaders.call(
        at.lane(),
        Donor.PAGE,
        new Donor.Question(lane.number(), List.of(at.from())).toBytes(),
        (result, _) ->
            Donor.read(result, lane, time)
                .thenAccept(
                    answer ->
                        answer.ifPresentOrElse(
                            page -> writer.execute(() -> keep(store, page, began)),
                            () -> loop.schedule(IDLE_PAUSE, this::step))));
  }

  private void keep(LaneStore store, Donor.Held page, long began) {
    var _ =
        store.read(
            () -> {
              store.inherited().add(page.ids(), page.next());
              return true;
            });
    loop.execute(
        () -> loop.schedule(Duration.ofNanos(REST * (loop.nanoTime() - began)), this::step));
  }
}
