package org.tallyway.sandbox.crooked;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.client.board.Report;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.log.intake.Answer;
import org.tallyway.log.intake.Call;
import org.tallyway.log.intake.Intake;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.decision.PaymentOutcome;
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

  /**
   * Takes the armed rows out of each call. The others go the usual way, and so do most of those.
   */
  Intake before(Intake honest) {
    return call -> {
      if (call.rows().stream().allMatch(row -> plot.armedFor(row.id()).isEmpty())) {
        honest.take(call);
        return;
      }
      for (int place = 0; place < call.rows().size(); place++) {
        int row = place;
        decide(call.rows().get(row), new Honest(honest, call))
            .thenAcceptAsync(answer -> call.sink().put(row, answer), call.loop());
      }
    };
  }

  /** The real log, for one row of a call. */
  private record Honest(Intake intake, Call call) {
    CompletableFuture<Answer> ask(Decision decision) {
      return ask(call.step(), decision);
    }

    CompletableFuture<Answer> ask(Call.Step step, Decision decision) {
      var answer = new CompletableFuture<Answer>();
      intake.take(
          new Call(
              call.loop(),
              step,
              call.origin(),
              call.urgency(),
              true,
              call.deadline(),
              List.of(decision),
              (_, given) -> answer.complete(given)));
      return answer;
    }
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

  private CompletableFuture<Answer> decide(Decision decision, Honest honest) {
    Cheat cheat = plot.armedFor(decision.id()).orElse(null);
    int lane = operator.genesis().laneOf(Decision.hashOfId(decision.id()));
    Optional<LaneStatus> onBoard =
        board.get().latest().map(seen -> seen.lane(lane)).filter(seen -> !seen.open().isEmpty());
    if (cheat == null || onBoard.isEmpty() || operator.bankKey(decision.bank()).isEmpty()) {
      return honest.ask(decision);
    }
    ReservedWindow newest = onBoard.get().open().getLast();
    return switch (cheat) {
      case VOID_RECEIPTED ->
          completedFuture(
              shown(signUnlogged(decision, lane, newest.window(), newest.blockHash()), honest));
      case OUTSIDE_WINDOW ->
          completedFuture(
              shown(
                  signUnlogged(
                      decision, lane, newest.window() + UNRESERVED_LEAD, newest.blockHash()),
                  honest));
      case ALTER_LEAF ->
          honest
              .ask(Call.Step.RECEIPT, altered(decision, decision.id()))
              .thenApply(
                  answer ->
                      receiptIn(answer)
                          .map(real -> shown(signOver(real, decision), honest))
                          .orElse(answer));
      case DOUBLE_RECEIPT ->
          honest.ask(decision).thenApply(answer -> withSecondReceipt(answer, decision));
      case DECOY_EVIDENCE ->
          honest
              .ask(decision)
              .thenCompose(
                  answer ->
                      fileDecoy(answer, decision)
                          .thenApply(_ -> withSecondReceipt(answer, decision)));
      case SKIP_SEAL, IGNORE_DEMANDS, HIDE_ENTRY, UNDERCOUNT, REUSE_ORDINAL, WITHHOLD_DATA ->
          plot.mark(cheat, passbook(decision).encrypt(decision).published().commitment())
              .thenComposeAsync(_ -> honest.ask(decision), honest.call().loop());
    };
  }

  /** A false receipt is in no book, so only its holder can take it to a gateway. */
  private Answer shown(Issued forged, Honest honest) {
    return honest.call().step() == Call.Step.RECEIPT
        ? new Answer.Decided(forged)
        : Answer.Standing.of(operator.genesis(), forged, PaymentOutcome.NOT_SENT);
  }

  private static Optional<Issued> receiptIn(Answer answer) {
    return switch (answer) {
      case Answer.Decided(Issued issued) -> Optional.of(issued);
      case Answer.Standing(var payout) -> Optional.of(payout.issued());
      case Answer.Decided _ -> Optional.empty();
    };
  }

  /** Takes a slot from the window's far end, which the lane will not reach. */
  private synchronized Issued signUnlogged(
      Decision decision, int lane, long window, Hash blockHash) {
    long slot = Windows.firstSlot(window + 1) - 1 - unlogged.size();
    return unlogged.computeIfAbsent(
        decision.id(), _ -> sign(decision, lane, window, slot, blockHash, 1));
  }

  private Answer withSecondReceipt(Answer answer, Decision decision) {
    String twin = Decision.hashOfId(decision.id()).hex();
    receiptIn(answer)
        .ifPresent(
            real ->
                secondReceipts.put(
                    real.receipt(), signOver(real, altered(decision, twin)).receipt()));
    return answer;
  }

  /** Reports two receipts for the real slot that name window 0, and so charge the first bond. */
  private CompletableFuture<?> fileDecoy(Answer answer, Decision decision) {
    Issued real = receiptIn(answer).orElse(null);
    if (real == null) {
      return completedFuture(null);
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
