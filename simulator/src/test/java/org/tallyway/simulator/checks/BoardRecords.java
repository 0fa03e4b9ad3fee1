package org.tallyway.simulator.checks;

import java.util.List;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.window.WindowRecord;

/**
 * What the board holds at the end of a run.
 *
 * @param height the newest that anyone had seen before these were read
 * @param windows each lane's sealed windows
 */
public record BoardRecords(
    long height, List<List<WindowRecord>> windows, List<Conviction> convictions) {
  public List<WindowRecord> late() {
    return windows.stream()
        .flatMap(List::stream)
        .filter(record -> record.sealedAtMs() > record.reserved().deadlineMs())
        .toList();
  }
}
