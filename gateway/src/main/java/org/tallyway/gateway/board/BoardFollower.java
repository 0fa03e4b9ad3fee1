package org.tallyway.gateway.board;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.client.demand.BoardSubmitter;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;

/**
 * Follows the board's status and the pinned watches' vouches. Other loops use it {@link #seenFrom}
 * theirs.
 */
public final class BoardFollower implements BoardView, AutoCloseable {
  private static final Duration FRESH = Duration.ofSeconds(15);
  private static final long AUDIT_LAG_LIMIT_MILLIS = Duration.ofMinutes(10).toMillis();

  /** An estimate of the lag that has grown this large is replaced by the board's record. */
  private static final long ESTIMATE_LIMIT_MILLIS = Duration.ofSeconds(30).toMillis();

  private static final Duration REFRESH_PATIENCE = Duration.ofMillis(750);
  private static final Duration WAIT_FOR_WATCHES = Duration.ofMillis(250);

  /** Evidence beyond this is dropped. The receipt's holder can file it, or present it again. */
  private static final int UNFILED_LIMIT = 4096;

  private static final int CONVICTIONS_REMEMBERED = 4096;

  /** What is known of one lane's audit. */
  private static final class Lag {
    /** Every window sealed before this board time has been audited. */
    final AtomicLong auditedUntilMillis = new AtomicLong();

    /** The first unaudited window, if that time is exactly when it was sealed. */
    long exactFor = -1;

    boolean fetching;
  }

  private final Loop loop;
  private final BoardApi board;
  private final StatusFeed statuses;
  private final VouchFeed vouches;
  private final BoardSubmitter<Report> reports;
  private final Set<Hash> unfiledCases = new HashSet<>();
  private final LinkedHashSet<Hash> convictedCases = new LinkedHashSet<>();

  /** For every lane that there can be. One that is yet to be added has nothing to audit. */
  private final List<Lag> lags;

  private final Doze doze = new Doze();

  /** Completes once the board and the watches have been heard after a doze, or have failed. */
  private volatile CompletableFuture<Void> woken = CompletableFuture.completedFuture(null);

  public BoardFollower(
      Loop loop, Genesis genesis, BoardApi board, List<VouchFeed.Source> pinnedWatches) {
    this.loop = loop;
    this.board = board;
    lags = Stream.generate(Lag::new).limit(Genesis.MAX_LANES).toList();
    reports = BoardSubmitter.reports(board, loop);
    statuses = new StatusFeed(board, loop, StatusFeed.Pace.LIGHT);
    vouches = new VouchFeed(loop, genesis, pinnedWatches, this::updateLags);
    statuses.onRise(_ -> updateLags());
    statuses.dozeWhile(doze::isOn);
    vouches.dozeWhile(doze::isOn);
  }

  public Doze doze() {
    return doze;
  }

  @Override
  public boolean isWaking() {
    doze.end(this::wake);
    return !woken.isDone();
  }

  @Override
  public boolean isDozing() {
    return doze.isOn();
  }

  private void wake() {
    var heard = new CompletableFuture<Void>();
    woken = heard;
    loop.execute(
        () -> {
          // An old status shows its age. An old word of a watch does not, so each call must end.
          var read = new CompletableFuture<Boolean>();
          loop.schedule(WAIT_FOR_WATCHES, () -> read.complete(false));
          var _ = statuses.refresh().thenAccept(read::complete);
          var _ = read.runAfterBoth(vouches.wake(), () -> heard.complete(null));
        });
  }

  @Override
  public Optional<Status> status() {
    return statuses.latest().map(StatusFeed.Reading::status);
  }

  /** After a fork no status can be believed. Any thread may ask this. */
  @Override
  public boolean isFresh() {
    return statusAge().compareTo(FRESH) < 0 && !vouches.boardHasForked();
  }

  @Override
  public boolean hasForked() {
    return vouches.boardHasForked();
  }

  @Override
  public boolean mayHaveForked() {
    return !vouches.hasAskedAboutForks() || hasForked();
  }

  /**
   * The calendar time by the median of the board's clocks, once its status has been seen to move.
   * Any thread may ask.
   */
  public OptionalLong utcMillis() {
    Duration age = statusAge();
    return age.equals(StatusFeed.UNKNOWN_AGE)
        ? OptionalLong.empty()
        : OptionalLong.of(status().orElseThrow().utcMs() + age.toMillis());
  }

  public Duration statusAge() {
    return statuses.age();
  }

  @Override
  public void refresh(Consumer<Boolean> rose) {
    CompletableFuture<Boolean> read = statuses.refresh().thenCombine(woken, (newer, _) -> newer);
    Loop.Timer patience = loop.schedule(REFRESH_PATIENCE, () -> read.complete(false));
    read.thenAccept(
        result ->
            loop.execute(
                () -> {
                  patience.cancel();
                  rose.accept(result);
                }));
  }

  @Override
  public Audit audit(int lane, long window) {
    if (vouches.boardHasForked()) {
      return Audit.OVERDUE;
    }
    if (window < vouches.auditedWindows(lane)) {
      return vouches.covering(lane, window).isPresent() ? Audit.VOUCHED : Audit.FAILED;
    }
    return auditLagMillis(lane) < AUDIT_LAG_LIMIT_MILLIS ? Audit.EXPECTED : Audit.OVERDUE;
  }

  /** Whether a payment from an open window would pass, as far as the status and audit go. */
  public boolean isReady() {
    return isFresh()
        && IntStream.range(0, lags.size())
            .allMatch(lane -> auditLagMillis(lane) < AUDIT_LAG_LIMIT_MILLIS);
  }

  @Override
  public void report(Evidence evidence) {
    Hash caseId = evidence.caseId();
    if (!hasForked() && unfiledCases.size() < UNFILED_LIMIT && unfiledCases.add(caseId)) {
      file(caseId, evidence);
    }
  }

  private void file(Hash caseId, Evidence evidence) {
    if (hasForked()) {
      unfiledCases.remove(caseId);
    } else if (mayHaveForked()) {
      loop.schedule(WAIT_FOR_WATCHES, () -> file(caseId, evidence));
    } else {
      reports
          .settle(() -> new Report(evidence, null))
          .thenAccept(end -> filed(caseId, end.value()));
    }
  }

  @Override
  public synchronized boolean hasConvicted(Evidence evidence) {
    return convictedCases.contains(evidence.caseId());
  }

  private synchronized void filed(Hash caseId, Progress end) {
    unfiledCases.remove(caseId);
    if (end instanceof Progress.Convicted
        && convictedCases.add(caseId)
        && convictedCases.size() > CONVICTIONS_REMEMBERED) {
      convictedCases.removeFirst();
    }
  }

  /** The view of another loop of this process, which so checks no signature again. */
  public BoardView seenFrom(Loop other) {
    return new BoardView() {
      @Override
      public Optional<Status> status() {
        return BoardFollower.this.status();
      }

      @Override
      public boolean isWaking() {
        return BoardFollower.this.isWaking();
      }

      @Override
      public boolean isDozing() {
        return BoardFollower.this.isDozing();
      }

      @Override
      public boolean isFresh() {
        return BoardFollower.this.isFresh();
      }

      @Override
      public boolean hasForked() {
        return BoardFollower.this.hasForked();
      }

      @Override
      public boolean mayHaveForked() {
        return BoardFollower.this.mayHaveForked();
      }

      @Override
      public void refresh(Consumer<Boolean> rose) {
        loop.dispatch(
            () -> BoardFollower.this.refresh(result -> other.dispatch(() -> rose.accept(result))));
      }

      @Override
      public Audit audit(int lane, long window) {
        return BoardFollower.this.audit(lane, window);
      }

      @Override
      public void report(Evidence evidence) {
        loop.dispatch(() -> BoardFollower.this.report(evidence));
      }

      @Override
      public boolean hasConvicted(Evidence evidence) {
        return BoardFollower.this.hasConvicted(evidence);
      }
    };
  }

  @Override
  public void close() {
    statuses.close();
    vouches.close();
  }

  /** Never too low: board time cannot have run further than real time since the status. */
  private long auditLagMillis(int lane) {
    long age = statusAge().toMillis();
    return status().map(Status::timeMs).orElse(0L) + age - lags.get(lane).auditedUntilMillis.get();
  }

  private void updateLags() {
    status()
        .ifPresent(
            status -> IntStream.range(0, lags.size()).forEach(lane -> updateLag(lane, status)));
  }

  private void updateLag(int lane, Status status) {
    Lag lag = lags.get(lane);
    long audited = vouches.auditedWindows(lane);
    if (lane >= status.lanes().size() || audited >= status.lane(lane).sealedWindows()) {
      lag.auditedUntilMillis.accumulateAndGet(status.timeMs(), Math::max);
    } else if (status.timeMs() - lag.auditedUntilMillis.get() > ESTIMATE_LIMIT_MILLIS
        && lag.exactFor != audited
        && !lag.fetching) {
      lag.fetching = true;
      board
          .windows(lane, audited, 1)
          .whenCompleteAsync(
              (reply, _) -> {
                lag.fetching = false;
                if (reply != null && !reply.value().isEmpty()) {
                  lag.auditedUntilMillis.accumulateAndGet(
                      reply.value().getFirst().item().sealedAtMs(), Math::max);
                  lag.exactFor = audited;
                  updateLags();
                }
              },
              loop);
    }
  }
}
