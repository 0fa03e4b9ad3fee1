package org.tallyway.sandbox.crooked;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.Seal;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.window.WindowRecord;

/** The log's board client, which holds back or falsifies seals and answers as the plot says. */
final class TwoFacedBoard implements BoardApi {
  private final BoardApi board;
  private final int lane;
  private final Operator operator;
  private final Plot plot;
  private final Supplier<Optional<FalseCounts>> falseCounts;
  private volatile @Nullable Status latest;

  TwoFacedBoard(
      BoardApi board,
      int lane,
      Operator operator,
      Plot plot,
      Supplier<Optional<FalseCounts>> falseCounts) {
    this.board = board;
    this.lane = lane;
    this.operator = operator;
    this.plot = plot;
    this.falseCounts = falseCounts;
  }

  Optional<Status> latest() {
    return Optional.ofNullable(latest);
  }

  @Override
  public CompletableFuture<Certified<List<String>>> status(long height, boolean withCheckpoints) {
    return board
        .status(height, withCheckpoints)
        .thenApply(
            reply -> {
              if (latest()
                  .filter(old -> convictions(old) < convictions(reply.status()))
                  .isPresent()) {
                plot.giveUp();
              }
              latest = reply.status();
              return reply;
            });
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> write(WindowWrite write) {
    long skipped = plot.deed(Cheat.SKIP_SEAL).map(Plot.Deed::window).orElse(Long.MAX_VALUE);
    List<Signed<Seal>> seals =
        write.seals().stream()
            .filter(seal -> seal.message().window() < skipped)
            .map(seal -> falsified(seal.message()).orElse(seal))
            .toList();
    return board.write(new WindowWrite(seals, write.reservations()));
  }

  /** The honest responder cannot prove a count under a false root, so that is done here. */
  @Override
  public CompletableFuture<Certified<OpenDemands>> openDemands(long cursor, int max) {
    return board
        .openDemands(cursor, max)
        .thenApply(
            page -> {
              long window = page.status().lane(lane).sealedWindows() - 1;
              falseCounts.get().ifPresent(counts -> answerFrom(counts, window, page.value()));
              return page;
            });
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> answer(List<DemandAnswer> answers) {
    List<Progress> queued = Collections.nCopies(answers.size(), new Progress.Queued());
    return board
        .answer(answers.stream().filter(given -> !withheld(given.answer())).toList())
        .thenApply(reply -> new Certified<>(reply.certificate(), queued));
  }

  private Optional<Signed<Seal>> falsified(Seal seal) {
    return falseCounts
        .get()
        .flatMap(counts -> counts.root(seal.window()))
        .map(root -> new Seal(lane, seal.window(), seal.frontier(), root))
        .flatMap(
            lie -> operator.sign(lie, latest().orElseThrow().keys().keyFor(lane, lie.window())));
  }

  private void answerFrom(FalseCounts counts, long newest, OpenDemands page) {
    List<DemandAnswer> answers = new ArrayList<>();
    for (OpenDemand open : page.demands()) {
      if (open.demand() instanceof Demand.NthEntry asked) {
        long window = asked.namedSeal().orElse(newest);
        counts
            .proof(asked.tag(), window)
            .map(count -> new Answer.Count(lane, window, count))
            .filter(lie -> lie.answers(open))
            .ifPresent(lie -> answers.add(new DemandAnswer(asked.id(), lie)));
      }
    }
    if (!answers.isEmpty()) {
      board.answer(answers);
    }
  }

  private boolean withheld(Answer answer) {
    return plot.deed(Cheat.IGNORE_DEMANDS).isPresent()
        || (answer instanceof Answer.Entries
            && plot.deed(Cheat.WITHHOLD_DATA, Cheat.HIDE_ENTRY)
                .filter(deed -> deed.window() == answer.window())
                .isPresent());
  }

  private static long convictions(Status status) {
    return status.convictions().size();
  }

  @Override
  public CompletableFuture<Certified<Funds>> funds() {
    return board.funds();
  }

  @Override
  public CompletableFuture<Certified<List<Proven<WindowRecord>>>> windows(
      int ofLane, long from, int max) {
    return board.windows(ofLane, from, max);
  }

  @Override
  public CompletableFuture<Certified<List<Proven<Conviction>>>> convictions(long from, int max) {
    return board.convictions(from, max);
  }

  @Override
  public CompletableFuture<Progress> tenure(Signed<TenureBid> bid) {
    return board.tenure(bid);
  }

  @Override
  public <Q, R> CompletableFuture<Optional<R>> askParty(int seat, BoardCall<Q, R> call, Q request) {
    return call.equals(BoardCalls.DELIVER)
            && plot.deed(Cheat.WITHHOLD_DATA, Cheat.HIDE_ENTRY).isPresent()
        ? CompletableFuture.completedFuture(Optional.empty())
        : board.askParty(seat, call, request);
  }

  @Override
  public void ready(int ofLane) {
    board.ready(ofLane);
  }

  @Override
  public CompletableFuture<Progress> pledge(Signed<CountsPledge> pledge) {
    return board.pledge(pledge);
  }

  @Override
  public CompletableFuture<Certified<Progress>> order(Signed<AccountOrder> order) {
    return board.order(order);
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> demand(List<Filing> filings) {
    return board.demand(filings);
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> report(List<Report> reports) {
    return board.report(reports);
  }
}
