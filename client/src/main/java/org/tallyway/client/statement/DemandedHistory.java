package org.tallyway.client.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.statement.ProvenCount;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.wire.Decoder;

/** The board as a source of last resort: the operator must answer there, or lose its bond. */
public final class DemandedHistory implements HistorySource {
  /** Within what a watch lets one caller have waiting. */
  private static final int DEMANDS_AT_ONCE = 8;

  private final Function<Demand, CompletableFuture<Certified<Progress>>> demands;
  private final Hash tag;
  private final int lane;
  private final long sealedWindows;
  private volatile boolean answering = true;

  /**
   * @param demands sees a demand through, and fails if the caller's patience ends first
   * @param sealedWindows how many of the lane's windows the board has sealed
   */
  public DemandedHistory(
      Function<Demand, CompletableFuture<Certified<Progress>>> demands,
      Hash tag,
      int lane,
      long sealedWindows) {
    this.demands = demands;
    this.tag = tag;
    this.lane = lane;
    this.sealedWindows = sealedWindows;
  }

  /** No account has this many entries, so only its count can answer. */
  @Override
  public CompletableFuture<Optional<CertifiedCount>> count() {
    return demand(
        Decoder.MAX_NUMBER,
        (certificate, answered) ->
            answered.answer() instanceof Answer.Count count
                ? Optional.of(
                    new CertifiedCount(
                        certificate, new ProvenCount(answered.window(), count.proof())))
                : Optional.empty());
  }

  @Override
  public CompletableFuture<Optional<List<CertifiedEntry>>> entries(long first, int limit) {
    if (!answering) {
      return completedFuture(Optional.empty());
    }
    List<CompletableFuture<Optional<CertifiedEntry>>> asked =
        LongStream.range(first, first + limit)
            .mapToObj(ordinal -> demand(ordinal, DemandedHistory::entryIn))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(_ -> Optional.of(asked.stream().flatMap(each -> each.join().stream()).toList()));
  }

  @Override
  public int pageSize() {
    return DEMANDS_AT_ONCE;
  }

  private static Optional<CertifiedEntry> entryIn(
      Certificate certificate, Progress.Answered answered) {
    if (answered.answer() instanceof Answer.Entries entries && entries.bodies().size() == 1) {
      var sealed = new ProvenLeaves(answered.window(), entries.proof());
      return Optional.of(
          new CertifiedEntry(certificate, new ProvenEntry(sealed, entries.bodies().getFirst())));
    }
    return Optional.empty();
  }

  /**
   * After one demand has ended without an answer, waiting out more deadlines would gain nothing.
   */
  private <T> CompletableFuture<Optional<T>> demand(
      long ordinal, BiFunction<Certificate, Progress.Answered, Optional<T>> read) {
    return demands
        .apply(new Demand.NthEntry(lane, tag, ordinal, sealedWindows))
        .handle(
            (news, _) -> {
              if (news != null && news.value() instanceof Progress.Answered answered) {
                return read.apply(news.certificate(), answered);
              }
              answering = false;
              return Optional.empty();
            });
  }
}
