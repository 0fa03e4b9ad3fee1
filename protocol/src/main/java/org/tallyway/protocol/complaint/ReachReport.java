package org.tallyway.protocol.complaint;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A board node's word on a lane's {@link Reach}. It has no proof.
 *
 * @param pledged whether the lane has pledged to deliver
 * @param firstKept no demand, open or yet to come, needs the counts under an earlier window's seal
 * @param firstComplainable no account can complain of an earlier window
 */
public record ReachReport(
    boolean pledged, long firstKept, long firstComplainable, List<Complaints.Filed> live)
    implements Wire {
  /** One of any two nodes is honest. */
  private static final int ENOUGH = 2;

  public static ReachReport decode(Decoder in) {
    return new ReachReport(
        in.bool(),
        in.number(),
        in.number(),
        in.list(Complaints.MAX_KEPT, Complaints.Filed::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.bool(pledged).number(firstKept).number(firstComplainable).list(live);
  }

  /**
   * What several nodes' reports show, though one may lie. One that lags only makes more be kept.
   */
  public static Optional<ReachReport> agreed(List<ReachReport> reports) {
    if (reports.size() < ENOUGH) {
      return Optional.empty();
    }
    Map<Complaints.Filed, Integer> tally = new LinkedHashMap<>();
    reports.stream()
        .flatMap(its -> its.live().stream().distinct())
        .forEach(filed -> tally.merge(filed, 1, Integer::sum));
    tally.values().removeIf(nodes -> nodes < ENOUGH);
    return Optional.of(
        new ReachReport(
            reports.stream().anyMatch(ReachReport::pledged),
            secondHighest(reports, ReachReport::firstKept),
            secondHighest(reports, ReachReport::firstComplainable),
            List.copyOf(tally.keySet())));
  }

  public List<Complaint> open() {
    return live.stream().filter(Complaints.Filed::isOpen).map(Complaints.Filed::complaint).toList();
  }

  /** Whether the board's parties may hold this window's entries. */
  public boolean isComplainedOf(long window) {
    return live.stream().anyMatch(its -> its.complaint().covers(window));
  }

  private static long secondHighest(List<ReachReport> reports, ToLongFunction<ReachReport> of) {
    return reports.stream().mapToLong(of).sorted().toArray()[reports.size() - ENOUGH];
  }
}
