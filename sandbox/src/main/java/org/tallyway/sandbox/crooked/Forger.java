package org.tallyway.sandbox.crooked;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.client.board.Report;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.log.book.Origin;
import org.tallyway.log.intake.Decisions;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.http.Response;

/** Answers an armed decision, signing with the operator's real key whatever its cheat calls for. */
final class Forger {
  /** Days ahead, so that the window is not reserved while the evidence is on its way. */
  private static final long UNRESERVED_LEAD = 1_000_000;

  private final Operator operator;
  private final Plot plot;
  private final Supplier<TwoFacedBoard> board;
  private final Map<String, Issued> unlogged = new ConcurrentHashMap<>();

  /** By the first receipt for the same slot. */
  private final Map<String, String> secondReceipts = new ConcurrentHashMap<>();

  Forger(Operator operator, Plot plot, Supplier<TwoFacedBoard> board) {
    this.operator = operator;
    this.plot = plot;
    this.board = board;
  }

  /** Stands before one of the log's ways of taking decisions, whichever route feeds it. */
  Decisions before(Decisions honest) {
    return (decisions, origin, front, done) -> {
      if (decisions.stream().allMatch(decision -> plot.armedFor(decision.id()).isEmpty())) {
        honest.decide(decisions, origin, front, done);
        return;
      }
      List<CompletableFuture<DecisionResult>> results =
          decisions.stream().map(decision -> decide(decision, honest, origin, front)).toList();
      CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
          .thenRun(() -> done.accept(results.stream().map(CompletableFuture::join).toList()));
    };
  }

  /** Writes each second receipt after its first, in a whole answer or in a line of one. */
  Response withSecondReceipts(Response answer) {
    if (secondReceipts.isEmpty()) {
      return answer;
    }
    String body = new String(answer.body(), UTF_8);
    for (var pair : secondReceipts.entrySet()) {
      String first = field("receipt", pair.getKey());
      body = body.replace(first, first + "," + field(CrookedLog.SECOND_RECEIPT, pair.getValue()));
    }
    return new Response(answer.status(), answer.headers(), body.getBytes(UTF_8));
  }

  private static String field(String name, String receipt) {
    return "\"%s\":\"%s\"".formatted(name, receipt);
  }

  private CompletableFuture<DecisionResult> decide(
      Decision decision, Decisions honest, Origin origin, Executor front) {
    Cheat cheat = plot.armedFor(decision.id()).orElse(null);
    int lane = operator.genesis().laneOf(Decision.hashOfId(decision.id()));
    Optional<LaneStatus> onBoard =
        board.get().latest().map(seen -> seen.lane(lane)).filter(seen -> !seen.open().isEmpty());
    if (cheat == null || onBoard.isEmpty() || operator.bankKey(decision.bank()).isEmpty()) {
      return log(decision, honest, origin, front);
    }
    ReservedWindow newest = onBoard.get().open().getLast();
    return switch (cheat) {
      case VOID_RECEIPTED -> signUnlogged(decision, lane, newest.window(), newest.blockHash());
      case OUTSIDE_WINDOW ->
          signUnlogged(decision, lane, newest.window() + UNRESERVED_LEAD, newest.blockHash());
      case ALTER_LEAF ->
          log(altered(decision, decision.id()), honest, origin, front)
              .thenApply(
                  result -> result instanceof Issued real ? signOver(real, decision) : result);
      case DOUBLE_RECEIPT ->
          log(decision, honest, origin, front)
              .thenApply(result -> withSecondReceipt(result, decision));
      case DECOY_EVIDENCE ->
          log(decision, honest, origin, front)
              .thenCompose(
                  result ->
                      fileDecoy(result, decision)
                          .thenApply(_ -> withSecondReceipt(result, decision)));
      case SKIP_SEAL, IGNORE_DEMANDS, HIDE_ENTRY, UNDERCOUNT, REUSE_ORDINAL, WITHHOLD_DATA ->
          plot.mark(cheat, passbook(decision).encrypt(decision).published().commitment())
              .thenComposeAsync(_ -> log(decision, honest, origin, front), front);
    };
  }

  private static CompletableFuture<DecisionResult> log(
      Decision decision, Decisions honest, Origin origin, Executor front) {
    var result = new CompletableFuture<DecisionResult>();
    honest.decide(List.of(decision), origin, front, results -> result.complete(results.getFirst()));
    return result;
  }

  /** Takes a slot from the window's far end, which the lane will not reach. */
  private synchronized CompletableFuture<DecisionResult> signUnlogged(
      Decision decision, int lane, long window, Hash blockHash) {
    long slot = Windows.firstSlot(window + 1) - 1 - unlogged.size();
    return CompletableFuture.completedFuture(
        unlogged.computeIfAbsent(
            decision.id(), _ -> sign(decision, lane, window, slot, blockHash, 1)));
  }

  private DecisionResult withSecondReceipt(DecisionResult result, Decision decision) {
    if (result instanceof Issued real) {
      String twin = Decision.hashOfId(decision.id()).hex();
      secondReceipts.put(real.receipt(), signOver(real, altered(decision, twin)).receipt());
    }
    return result;
  }

  /** Reports two receipts for the real slot that name window 0, and so charge the first bond. */
  private CompletableFuture<?> fileDecoy(DecisionResult result, Decision decision) {
    if (!(result instanceof Issued real)) {
      return CompletableFuture.completedFuture(null);
    }
    List<PublicPart> decoys =
        Stream.of(decision, altered(decision, decision.id()))
            .map(each -> sign(each, real.lane(), 0, real.slot(), Hash.ZERO, 1))
            .map(issued -> Receipt.publicPartOf(issued.receipt()))
            .toList();
    var evidence = new Evidence.DoubleReceipt(decoys.getFirst(), decoys.getLast());
    return board.get().report(List.of(new Report(evidence, null))).exceptionally(_ -> null);
  }

  /** A receipt for another decision, in the place of a real one. */
  private Issued signOver(Issued real, Decision decision) {
    PublicPart part = Receipt.publicPartOf(real.receipt());
    return sign(
        decision,
        part.lane(),
        part.window(),
        part.slot(),
        part.header().blockHash(),
        part.leaf().ordinal());
  }

  private Issued sign(
      Decision decision, int lane, long window, long slot, Hash blockHash, long ordinal) {
    var key = board.get().latest().orElseThrow().keys().keyFor(lane, window);
    Passbook passbook = passbook(decision);
    KeyedBody body = passbook.encrypt(decision);
    var leaf = new Leaf(slot, passbook.tag(), ordinal, body.published().commitment());
    var batch =
        new LeafBatch(new ReservedWindow(lane, window, blockHash, key, 0, 0, 0), List.of(leaf));
    var receipt = new Receipt(batch.publicPart(0, operator).orElseThrow(), body);
    return new Issued(decision.id(), lane, slot, window, receipt.format());
  }

  private Passbook passbook(Decision decision) {
    return operator.bankKey(decision.bank()).orElseThrow().passbook(decision.account());
  }

  /** The same decision with another amount: half, where that is one. */
  private static Decision altered(Decision real, String id) {
    return new Decision(
        id,
        real.worker(),
        real.kind(),
        real.amountMinor() == 1 ? 2 : real.amountMinor() / 2,
        real.currency(),
        real.bank(),
        real.account(),
        real.reason(),
        real.payeeName(),
        real.ref());
  }
}
