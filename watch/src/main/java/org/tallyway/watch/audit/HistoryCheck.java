package org.tallyway.watch.audit;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.Prover;
import org.tallyway.client.board.BoardApi;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Fork;
import org.tallyway.protocol.board.Status;
import org.tallyway.runtime.Loop;
import org.tallyway.watch.board.ForkAlarm;

/**
 * Holds the board to the history in one lane's mirror. That outlasts a restart and reaches back to
 * the genesis, so two histories need not be seen at one height.
 */
public final class HistoryCheck {
  private final LaneWatch lane;
  private final Executor laneLoop;
  private final BoardApi board;
  private final Loop boardLoop;
  private final ForkAlarm alarm;
  private boolean recordsCompared;
  private boolean asking;

  public HistoryCheck(
      LaneWatch lane, Executor laneLoop, BoardApi board, Loop boardLoop, ForkAlarm alarm) {
    this.lane = lane;
    this.laneLoop = laneLoop;
    this.board = board;
    this.boardLoop = boardLoop;
    this.alarm = alarm;
  }

  /** Takes a certificate before the mirror does. One that does not verify raises no alarm. */
  public void check(Certificate certificate) {
    if (!alarm.isRaised()) {
      laneLoop.execute(
          () ->
              lane.read(archive -> archive.prove(held -> search(archive, held, certificate)))
                  .flatMap(Function.identity())
                  .ifPresent(alarm::raise));
    }
  }

  private Optional<Fork> search(Archive archive, Prover held, Certificate shown) {
    alarm.raise(new Fork(held.certificate(), shown));
    Status status = shown.status();
    int number = archive.lane();
    long mirrored = held.certificate().status().lane(number).sealedWindows();
    long sealed = number < status.lanes().size() ? status.lane(number).sealedWindows() : 0;
    // A history that has outgrown the mirror shows its difference only in the records themselves.
    if (Math.min(mirrored, sealed) > 0
        && !asking
        && (!recordsCompared || lane.report().stoppedAt().isPresent())) {
      compareRecord(number, Math.min(mirrored, sealed) - 1, held);
    }
    return LongStream.of(sealed - 1, sealed)
        .filter(window -> window >= 0 && window < mirrored)
        .filter(window -> !Fork.fits(archive.record(window).orElseThrow(), status))
        .mapToObj(window -> new Fork(held.certificate(), shown, List.of(held.record(window))))
        .findFirst();
  }

  private void compareRecord(int number, long window, Prover held) {
    Certificate certificate = held.certificate();
    var own = held.record(window);
    asking = true;
    boardLoop.execute(
        () ->
            board
                .windows(number, window, 1)
                .whenCompleteAsync(
                    (page, failure) -> {
                      asking = false;
                      if (failure == null && !page.value().isEmpty()) {
                        recordsCompared = true;
                        var both = List.of(own, page.value().getFirst());
                        alarm.raise(new Fork(certificate, page.certificate(), both));
                      }
                    },
                    laneLoop));
  }
}
