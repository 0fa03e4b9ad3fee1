package org.tallyway.cli.board;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.demand.BoardSubmitter;
import org.tallyway.client.log.SlotRun;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Misdeeds;
import org.tallyway.protocol.evidence.Stretches;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;

/**
 * Settles with the board for the entries that were written off, so that their workers' demands cost
 * no further bond. A bond pays for one stretch, once a range in it is missed. Each entry there is
 * then settled by showing its leaf.
 */
final class LostStretches {
  /** In board time. It need only outlast the wait for a turn to be filed. */
  private static final long FILING_LIFE_MS = 60_000;

  private record Place(int lane, long window) {}

  private final BoardSession board;
  private final BoardSubmitter<Filing> demands;
  private final Map<Place, WindowRecord> seals = new HashMap<>();

  /** By each window with a loss, its first lost slot. */
  private final Map<WindowRecord, Long> lost = new HashMap<>();

  LostStretches(BoardSession board) {
    this.board = board;
    demands = BoardSubmitter.demands(board.api(), board.loop());
  }

  void add(int lane, List<SlotRun> runs) throws InterruptedException {
    for (SlotRun run : runs) {
      lost.merge(seal(lane, run.window()), run.firstSlot(), Math::min);
    }
  }

  boolean isEmpty() {
    return lost.isEmpty();
  }

  WindowRecord seal(int lane, long window) throws InterruptedException {
    var place = new Place(lane, window);
    if (!seals.containsKey(place)) {
      seals.put(place, board.sealed(lane, window));
    }
    return seals.get(place);
  }

  /** As the board's convictions stand now. */
  Stretches paid() throws InterruptedException {
    List<Conviction> convictions = board.convictions();
    Map<Demand.Range, WindowRecord> missed = new HashMap<>();
    for (Conviction each : convictions) {
      Optional<Demand.Range> range = Misdeeds.missedRangeOf(each);
      if (range.isPresent()) {
        missed.put(
            range.get(), seal(range.get().lane(), Windows.windowOf(range.get().firstSlot())));
      }
    }
    return new Stretches(
        convictions, range -> Objects.requireNonNull(missed.get(range)), board.genesis().timing());
  }

  List<WindowRecord> toMiss(Stretches paid) {
    return paid.toMiss(lost.keySet());
  }

  /** Demands a lost entry of the window in the operator's name, and waits for the conviction. */
  void miss(WindowRecord window) throws InterruptedException {
    Filing filing =
        Filing.byAccount(
            new Demand.Range(window.lane(), Objects.requireNonNull(lost.get(window)), 1),
            board.genesis().operator().account(),
            board.funds().status().timeMs() + FILING_LIFE_MS,
            board.accountKey(),
            board.genesis());
    switch (demands.settle(() -> filing).join().value()) {
      case Progress.Refused(String why) ->
          throw new Failure(Exit.REFUSED, "the board refused: " + why, "Run the command again.");
      case Progress.Answered _ ->
          throw new Failure(
              Exit.REFUSED,
              "somebody still has an entry of window %d in lane %d, and has answered for it"
                  .formatted(window.window(), window.lane()),
              "No bond was lost. That watch must keep running, since the log has written the entry off.");
      default -> {}
    }
  }

  /** Demands the leaves that lie in paid stretches, and says how many the board has had proven. */
  long show(Collection<PublicPart> receipts, Stretches paid) throws InterruptedException {
    List<CompletableFuture<Certified<Progress>>> shown = new ArrayList<>();
    for (PublicPart part : receipts) {
      if (paid.paysFor(seal(part.lane(), part.window()))) {
        shown.add(demands.settle(() -> Filing.ofReceipt(part)));
      }
    }
    return shown.stream().filter(each -> each.join().value() instanceof Progress.Answered).count();
  }
}
