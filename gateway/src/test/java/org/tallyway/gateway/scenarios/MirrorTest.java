package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;

/** A mirror answers for an id, and not for one attempt. Time is simulated. */
class MirrorTest {
  private static final String BANK = "mirror-old";

  private final PaymentSide side = new PaymentSide(1);
  private final List<Consumer<Word>> sends = new ArrayList<>();
  private final List<Consumer<Word>> lookUps = new ArrayList<>();

  /** Empty while the old system keeps each question waiting. */
  private Optional<Word> answerToSends = Optional.empty();

  @Test
  void aPayoutThatIsCalledPaidIsSoInTheLedgerThoughItsAttemptWasGivenBack() {
    serveMirror();
    List<Receipt> payout = List.of(side.issue(Kind.PAY, BANK));
    var first = new SentBatch(side, 0, payout);
    side.runFor(Duration.ofMillis(100));
    side.loopOf(0).pause();
    var second = new SentBatch(side, 1, payout);
    assertThat(side.clock.runUntil(() -> !lookUps.isEmpty(), Duration.ofSeconds(5))).isTrue();

    side.loopOf(0).resume();
    answerToSends = Optional.of(new Word.NotTaken("did not answer", true));
    sends.getFirst().accept(answerToSends.get());
    assertThat(first.await()).containsOnly("retry bank_down");
    assertThat(outcomeOf(payout.getFirst())).isEqualTo(PaymentOutcome.NOT_SENT);
    answerToSends = Optional.of(new Word.Executed());
    List.copyOf(lookUps).forEach(lookUp -> lookUp.accept(new Word.Executed()));

    assertThat(second.await()).containsAnyOf("executed", "already_spent");
    side.runFor(Duration.ofSeconds(1));
    assertThat(outcomeOf(payout.getFirst())).isEqualTo(PaymentOutcome.PAID);
  }

  private PaymentOutcome outcomeOf(Receipt receipt) {
    SlotId slot = SlotId.of(receipt.publicPart());
    var ledger = side.gateway(2).world().ledger();
    var outcome = new CompletableFuture<PaymentOutcome>();
    side.loopOf(2)
        .execute(
            () ->
                ledger.outcomes(
                    ledger.shardOf(slot),
                    List.of(new OutcomeQuery(slot, Optional.empty())),
                    reply -> outcome.complete(reply.orElseThrow().getFirst().outcome())));
    return side.clock.await(outcome);
  }

  private void serveMirror() {
    var news =
        new NewsToLedger(
            BANK,
            side.outside,
            side.ledgerAs("news", Role.GATEWAY),
            side.stage.genesis,
            side.rejections);
    side.moveToNewRail(BANK);
    side.line(BANK).substitute =
        loop ->
            new KeyedBank(
                loop,
                new OldSystem(loop),
                new Standing(
                    BANK,
                    news,
                    () -> Double.POSITIVE_INFINITY,
                    () -> OptionalLong.of(loop.utcMillis()),
                    loop.nanoTime()),
                16);
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofSeconds(1));
  }

  private final class OldSystem implements Provider {
    private final Loop loop;

    OldSystem(Loop loop) {
      this.loop = loop;
    }

    @Override
    public Terms terms() {
      return new Terms("mirror", Kind.ALL, Duration.ofDays(365));
    }

    @Override
    public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
      answerToSends.ifPresentOrElse(onLoop(done), () -> sends.add(onLoop(done)));
    }

    @Override
    public void lookUp(Attempt attempt, Consumer<Word> done) {
      if (attempt.equals(KeyedBank.NOBODYS)) {
        onLoop(done).accept(new Word.NotFound());
      } else {
        lookUps.add(onLoop(done));
      }
    }

    @Override
    public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {}

    private Consumer<Word> onLoop(Consumer<Word> done) {
      return word -> loop.execute(() -> done.accept(word));
    }
  }
}
