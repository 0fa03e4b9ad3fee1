package org.tallyway.board.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.lead.Chain;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.Loop;

/**
 * A board with the real intake, shares, rules and look-ups, and no agreement or signatures. That
 * makes it cheap enough to run for many demand deadlines.
 */
public final class LoneBoard implements BoardApi {
  private static final int TICK_MS = 100;

  /** Where the parties' pages of delivered counts come from. */
  public Function<CountsPage.Name, Optional<CountsPage>> counts = _ -> Optional.empty();

  private final Chain chain;
  private final List<Runnable> atNextBlock = new ArrayList<>();
  private int gapMs;
  private boolean busy;

  public LoneBoard(Chain chain, Loop loop) {
    this.chain = chain;
    loop.every(Duration.ofMillis(TICK_MS), this::tick);
  }

  private void tick() {
    gapMs += TICK_MS;
    if (busy || gapMs >= Block.MAX_GAP_MS) {
      busy = chain.step(gapMs).count() > 0;
      gapMs = 0;
      List<Runnable> due = List.copyOf(atNextBlock);
      atNextBlock.clear();
      due.forEach(Runnable::run);
    }
  }

  /** Hands an item to the leader. */
  public Progress offer(WriteKind kind, Wire item) {
    busy = true;
    return chain.admit(kind, List.of(item)).getFirst();
  }

  public Certificate certificate() {
    return new Certificate(chain.status(), List.of());
  }

  @Override
  public CompletableFuture<Certified<List<String>>> status(long leastHeight, boolean checkpoints) {
    return afterBlock(() -> Collections.nCopies(chain.status().lanes().size(), "checkpoint"));
  }

  @Override
  public CompletableFuture<Certified<Funds>> funds() {
    return now(chain.funds());
  }

  @Override
  public CompletableFuture<Certified<List<Proven<WindowRecord>>>> windows(
      int lane, long from, int max) {
    return now(chain.state().lane(lane).records().page(from, max));
  }

  @Override
  public CompletableFuture<Certified<List<Proven<Conviction>>>> convictions(long from, int max) {
    return now(chain.state().convictions().page(from, max));
  }

  @Override
  public CompletableFuture<Certified<OpenDemands>> openDemands(long cursor, int max) {
    return now(chain.store.openDemands(cursor, max, chain.status()));
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> demand(List<Filing> filings) {
    return now(filings.stream().map(this::file).toList());
  }

  private Progress file(Filing filing) {
    return lookups()
        .demand(
            filing,
            id -> offer(WriteKind.EVIDENCE, new Report(new Evidence.MissedDemand(id), null)))
        .orElseGet(() -> offer(WriteKind.DEMANDS, filing));
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> answer(List<DemandAnswer> answers) {
    return now(answers.stream().map(answer -> offer(WriteKind.ANSWERS, answer)).toList());
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> report(List<Report> reports) {
    return now(
        reports.stream()
            .map(
                report -> {
                  Progress offered = offer(WriteKind.EVIDENCE, report);
                  return offered instanceof Progress.Queued
                      ? lookups().evidence(report.evidence()).orElse(offered)
                      : offered;
                })
            .toList());
  }

  @Override
  @SuppressWarnings("unchecked") // Each call has a type of request of its own.
  public <Q, R> CompletableFuture<Optional<R>> askParty(int seat, BoardCall<Q, R> call, Q request) {
    Optional<?> reply =
        switch (request) {
          case Integer lane ->
              Optional.of(chain.state().reach(lane, chain.cast.genesis.timing()).report());
          case CountsPage.Name name -> Optional.of(counts.apply(name));
          case ComplaintItem item -> Optional.of(offer(WriteKind.COMPLAINTS, item));
          default -> Optional.empty();
        };
    return completedFuture((Optional<R>) reply);
  }

  @Override
  public CompletableFuture<Certified<List<Progress>>> write(WindowWrite write) {
    throw new UnsupportedOperationException("the operator offers its items itself");
  }

  @Override
  public CompletableFuture<Certified<Progress>> order(Signed<AccountOrder> order) {
    throw new UnsupportedOperationException("the operator offers its items itself");
  }

  private Lookups lookups() {
    return new Lookups(chain.state(), chain.cast.genesis);
  }

  private <T> CompletableFuture<Certified<T>> now(T value) {
    return completedFuture(new Certified<>(certificate(), value));
  }

  private <T> CompletableFuture<Certified<T>> afterBlock(Supplier<T> value) {
    var reply = new CompletableFuture<Certified<T>>();
    atNextBlock.add(() -> reply.complete(new Certified<>(certificate(), value.get())));
    return reply;
  }
}
