package org.tallyway.protocol.complaint;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.tallyway.protocol.demand.BoardFacts;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Bisection;

/**
 * Which of a lane's seals a demand may name at one moment, and how complaints change that.
 *
 * <p>A window's <i>clock</i> starts at its seal. It stands at 0 while a complaint about that window
 * or an earlier one is open, so the operator gains no time by keeping entries back. An account
 * complains of a window only once, and only while its clock is young. So nobody holds a clock for
 * ever, and a seal that is out of reach never comes back.
 *
 * @param standingBond the number of the bond that stands, or 0
 * @param complaints empty until the lane has pledged to deliver
 */
public record Reach(
    BoardFacts board,
    Timing timing,
    int lane,
    long sealedWindows,
    long standingBond,
    Optional<Complaints> complaints) {

  public boolean canName(long window) {
    return leftMs(window) >= 0;
  }

  /** Whether a complaint has been open for so long that the lane gets no more windows. */
  public boolean isDeliveryOverdue() {
    return live().stream()
        .anyMatch(
            its ->
                its.isOpen() && board.timeMs() - its.complaint().filedAtMs() > timing.deliveryMs());
  }

  /** The complaints whose windows a watch may still be waiting for, or searching. */
  public List<Complaints.Filed> live() {
    return all().stream().filter(this::isLive).toList();
  }

  /** The complaints with one more, from the first of those windows that the account may name. */
  public Complaints lodging(String account, long lackedFrom, boolean withCounts) {
    require(complaints.isPresent(), "the lane has not pledged to deliver its entries");
    Optional<Complaints.Filed> last = lastOf(account);
    require(
        last.filter(its -> its.isOpen() && isLive(its)).isEmpty(),
        "the account has a complaint open in this lane");
    require(
        last.filter(its -> board.timeMs() - its.complaint().filedAtMs() < timing.demandMs())
            .isEmpty(),
        "the account has just complained");
    long from = Math.max(lackedFrom, last.map(its -> its.complaint().to()).orElse(0L));
    if (withCounts) {
      require(
          live().stream()
              .map(Complaints.Filed::complaint)
              .noneMatch(its -> its.withCounts() && its.account().equals(account)),
          "the account has already asked for the counts");
      // The earliest window moves on while a complaint is on its way, so the board picks it.
      from = Math.max(from, Math.max(firstComplainable(), complaints.orElseThrow().pledgedFrom()));
    }
    require(from < sealedWindows, "no window is sealed that the account could complain of");
    require(canComplainOf(from), "the window is too old, or its bond is gone");
    var complaint =
        new Complaint(lane, account, from, sealedWindows, standingBond, board.timeMs(), withCounts);
    return with(
        Stream.concat(
            all().stream()
                .filter(
                    its ->
                        isLive(its) || lastOf(its.complaint().account()).orElseThrow().equals(its)),
            Stream.of(new Complaints.Filed(complaint, OptionalLong.empty()))));
  }

  public boolean isOpen(Complaint complaint) {
    return live().contains(new Complaints.Filed(complaint, OptionalLong.empty()));
  }

  /** The complaints with that one, which is open, closed now. */
  public Complaints closing(Complaint complaint) {
    var closed = new Complaints.Filed(complaint, OptionalLong.of(board.timeMs()));
    return with(all().stream().map(its -> its.complaint().equals(complaint) ? closed : its));
  }

  public ReachReport report() {
    return new ReachReport(
        complaints.isPresent(),
        Bisection.first(sealedWindows, window -> leftMs(window) + timing.lastAnswerMs() >= 0),
        firstComplainable(),
        live());
  }

  /** From before the pledge, a log has kept a seal's counts only for the shorter time. */
  private long leftMs(long window) {
    return complaints.filter(its -> window >= its.pledgedFrom()).isPresent()
        ? timing.searchMs() - clockMs(window)
        : timing.countsReachMs() - (board.timeMs() - board.sealed(lane, window).sealedAtMs());
  }

  private long clockMs(long window) {
    return board.timeMs()
        - live().stream()
            .filter(its -> its.complaint().from() <= window)
            .mapToLong(its -> its.closedAtMs().orElse(board.timeMs()))
            .reduce(board.sealed(lane, window).sealedAtMs(), Math::max);
  }

  private long firstComplainable() {
    return Bisection.first(sealedWindows, this::canComplainOf);
  }

  private boolean canComplainOf(long window) {
    return board.sealed(lane, window).reserved().bond() == standingBond
        && clockMs(window) <= timing.countsReachMs();
  }

  private boolean isLive(Complaints.Filed filed) {
    return filed.complaint().bond() == standingBond
        && board.timeMs() - filed.closedAtMs().orElse(board.timeMs())
            <= timing.searchMs() + timing.lastAnswerMs();
  }

  private Optional<Complaints.Filed> lastOf(String account) {
    return all().reversed().stream()
        .filter(its -> its.complaint().account().equals(account))
        .findFirst();
  }

  private List<Complaints.Filed> all() {
    return complaints.map(Complaints::filed).orElse(List.of());
  }

  private Complaints with(Stream<Complaints.Filed> filed) {
    return new Complaints(complaints.orElseThrow().pledgedFrom(), filed.toList());
  }
}
