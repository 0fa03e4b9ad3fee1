package org.tallyway.log.intake;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Origin;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.dispatch.Payable;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Draft;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.MadeUpDecision;
import org.tallyway.runtime.json.Json;

/**
 * Takes made-up decisions to receipts and frames, under keys of its own, so that the compiler has
 * done its work before the first real one. A follower needs this most: it meets the front's code
 * only when it takes over, under full load.
 */
public final class WarmUp {
  private static final int LONG_REQUEST = 40;
  private static final int ONE_LONG_IN = 32;

  private final SplittableRandom random = new SplittableRandom(0);
  private final BankKey bank = new BankKey(Hash.random(random));
  private final Operator operator;
  private final AmountCipher cipher;
  private final ReservedWindow window;
  private final Consumer<byte[]> commands;

  /** {@code commands} is given each command that a lane would replicate. */
  public WarmUp(Genesis genesis, Consumer<byte[]> commands) {
    this.commands = commands;
    SigningKey key = SigningKey.generate(random);
    operator = new Operator(genesis, List.of(key), Map.of());
    cipher = new AmountCipher(key.seed());
    window = new ReservedWindow(0, 0, Hash.ZERO, key.publicKey(), 1, 0, 0);
  }

  /** Bodies of requests: mostly single decisions, and a list. */
  public List<byte[]> requests() {
    return IntStream.range(0, ONE_LONG_IN)
        .mapToObj(i -> random.longs(i == 0 ? LONG_REQUEST : 1, 1, 1L << 40))
        .map(numbers -> numbers.mapToObj(MadeUpDecision::of).toList())
        .map(sent -> Json.list("decisions", sent, DecisionJson::write))
        .toList();
  }

  /** A machine that reads each command, and keeps nothing. */
  public static StateMachine<Command> machine() {
    return new StateMachine<>() {
      @Override
      public long appliedIndex() {
        return 0;
      }

      @Override
      public Command apply(long index, byte[] command) {
        return Decoder.parse(command, Command::decode);
      }

      @Override
      public CompletableFuture<Void> persist() {
        return CompletableFuture.completedFuture(null);
      }

      @Override
      public CompletableFuture<Void> export(Path target) {
        return persist();
      }

      @Override
      public void close() {}
    };
  }

  /** Stands in for a lane and its bank. */
  List<PayoutResult> pay(List<Decision> decisions) {
    var rows = new Rows(decisions.size());
    List<KeyedBody> bodies = new ArrayList<>();
    for (Decision decision : decisions) {
      IdKey id = IdKey.of(Decision.hashOfId(decision.id()));
      var made =
          Encrypted.of(decision, id, bank, Purpose.PAYOUT, Priority.INSTANT, Origin.OPERATOR);
      rows.add(made);
      bodies.add(made.body());
    }
    List<Command.IssueTracked.Part> parts = List.of(rows.asPart());
    Figures amounts =
        random.nextBoolean() ? Command.IssueTracked.encryptAmounts(parts, cipher) : Figures.NONE;
    byte[] command = Command.IssueTracked.join(0, 0, Stamp.at(0), parts, amounts);
    commands.accept(command);
    List<Leaf> leaves = new ArrayList<>();
    for (Draft draft :
        ((Command.IssueTracked) Decoder.parse(command, Command::decode)).issue().drafts()) {
      leaves.add(new Leaf(leaves.size(), draft.tag(), 1, draft.commitment()));
    }
    var batch = new LeafBatch(window, leaves);
    var all = new BitSet();
    all.set(0, batch.size());
    var _ = batch.signed(operator).orElseThrow().frame(all, bodies);
    return all.stream()
        .mapToObj(at -> new Payable(batch, at, bodies.get(at), decisions.get(at)))
        .map(payable -> (DecisionResult.Issued) Receipts.of(payable, operator))
        .map(issued -> Answer.Standing.of(operator.genesis(), issued, PaymentOutcome.PAID))
        .map(answer -> answer.forPayout(operator.genesis()))
        .toList();
  }
}
