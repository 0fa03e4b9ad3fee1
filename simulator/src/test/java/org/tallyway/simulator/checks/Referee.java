package org.tallyway.simulator.checks;

import static org.tallyway.simulator.Promise.NO_HONEST_SLASH;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.archive.Archive;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.Role;
import org.tallyway.sandbox.bank.AttemptId;
import org.tallyway.sandbox.bank.Instruction;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;
import org.tallyway.simulator.cluster.Onlooker;

/** All the checks of one run. */
public final class Referee implements Onlooker {
  private static final long SPARE_STEP_MS = 3000;

  public final BoardHistory board;
  public final Receipts receipts;
  public final Transfers transfers;
  public final Statements statements;
  public final WatchWords watchWords;
  public final Wages wages;
  public final Clearances clearances;

  private final Journal journal;
  private final List<Outages> outages = new ArrayList<>();
  private Runnable followNewLanes = () -> {};

  public Referee(Deployment deployment, Journal journal) {
    this.journal = journal;
    board = new BoardHistory(deployment.genesis(), journal);
    receipts = new Receipts(deployment, board, journal);
    transfers = new Transfers(deployment, board, receipts, journal);
    statements = new Statements(deployment.genesis(), receipts, journal);
    wages = new Wages(journal);
    clearances = new Clearances(journal);
    watchWords = new WatchWords(journal, wages);
  }

  /** Starts recording each lane's outages. */
  public void follow(Cluster cluster) {
    followNewLanes =
        () -> {
          while (!cluster.group(Role.LOG, outages.size()).isEmpty()) {
            outages.add(new Outages(cluster, outages.size(), board));
          }
        };
    followNewLanes.run();
  }

  @Override
  public void certified(Certificate certificate) {
    board.see(certificate);
    if (certificate.status().lanes().size() > outages.size()) {
      followNewLanes.run();
    }
  }

  @Override
  public void vouched(Vouch vouch, Archive mirror) {
    transfers.vouched(vouch, mirror);
  }

  @Override
  public void carried(Receipt receipt) {
    receipts.carried(receipt);
    clearances.letGo(receipt.open());
  }

  /** An answer had the whole receipt of a decision that might have been withheld. */
  public void sawWhole(Receipt receipt) {
    receipts.issued(receipt.open(), receipt);
    clearances.letGo(receipt.open());
  }

  @Override
  public void executed(AttemptId attempt, Instruction instruction) {
    transfers.executed(attempt, instruction);
    watchWords.executed(instruction.id());
    wages.executed(instruction.id());
  }

  /**
   * The checks that need the whole run.
   *
   * @param covered a status whose sealed windows are all in the final statements
   */
  public void conclude(BoardRecords records, Status covered) {
    board.checkAgainst(records);
    statements.checkAllListed(records, covered);
    receipts.checkForgeriesPaidFor(records.convictions());
    noteClosestCall(records);
    for (WindowRecord late : records.late()) {
      Outages lane = outages.get(late.lane());
      journal.note("late seal", late.lane() + "/" + late.window());
      journal.check(
          lane.explain(late.reserved()),
          NO_HONEST_SLASH,
          () ->
              "window %d of lane %d, reserved at %d ms, was sealed at %d ms, after only these outages: %s"
                  .formatted(
                      late.window(),
                      late.lane(),
                      late.reserved().reservedAtMs(),
                      late.sealedAtMs(),
                      lane));
    }
    for (Conviction conviction : records.convictions()) {
      journal.note("convicted of " + conviction.evidence().offence(), conviction.charge());
      journal.check(
          isDeserved(conviction.evidence(), records),
          NO_HONEST_SLASH,
          () -> "convicted on " + conviction.evidence());
    }
  }

  /** Counts runs by the least time that a seal had to spare with no outage to excuse it. */
  private void noteClosestCall(BoardRecords records) {
    records.windows().stream()
        .flatMap(List::stream)
        .filter(record -> !outages.get(record.lane()).explain(record.reserved()))
        .mapToLong(record -> record.reserved().deadlineMs() - record.sealedAtMs())
        .min()
        .ifPresent(
            ms ->
                journal.note(
                    "closest seal spared at least %02d s"
                        .formatted(Math.floorDiv(ms, SPARE_STEP_MS) * SPARE_STEP_MS / 1000),
                    ms + " ms"));
  }

  private boolean isDeserved(Evidence evidence, BoardRecords records) {
    return switch (evidence) {
      case Evidence.MissedSeal(int lane, long window) ->
          records.late().stream().anyMatch(late -> late.lane() == lane && late.window() == window);
      case Evidence.DoubleReceipt(PublicPart first, PublicPart second) ->
          receipts.isDisputed(first) && !first.equals(second);
      case Evidence.ReceiptContradictsSeal(PublicPart part, _) -> receipts.isDisputed(part);
      case Evidence.ReceiptOutsideWindow(PublicPart part) ->
          receipts.isDisputed(part) && part.window() != Windows.windowOf(part.slot());
      default -> false;
    };
  }
}
