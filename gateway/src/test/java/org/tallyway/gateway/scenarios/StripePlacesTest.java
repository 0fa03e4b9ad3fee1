package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.KeyedBank;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.ReadLimits;
import org.tallyway.gateway.bank.keyed.Standing;
import org.tallyway.gateway.bank.keyed.Word;
import org.tallyway.gateway.bank.stripe.StripeLimits;
import org.tallyway.ledgerapi.LedgerClient;
import org.tallyway.ledgerapi.PlaceLoan;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;

/** Any number of adapters with Stripe's limits, before the ledger's real core. */
class StripePlacesTest {
  private static final int PLACES = 36;

  private final PaymentSide side = new PaymentSide(1);
  private final Loop loop = side.outside;
  private final List<BankAnswer> answers = new ArrayList<>();
  private Duration transferTakes = Duration.ofMillis(300);
  private int numbered;
  private int out;
  private int mostOut;

  @ParameterizedTest
  @ValueSource(ints = {36, 37, 300})
  void allGatewaysTogetherFillThePlacesAndEachHasItsTurn(int gateways) {
    start(gateways).forEach(this::payUntilDone);
    side.clock.runFor(Duration.ofSeconds(4));

    assertThat(mostOut).isEqualTo(PLACES);
    assertThat(Collections.frequency(answers, BankAnswer.EXECUTED)).isEqualTo(gateways);
    assertThat(answers).isSubsetOf(BankAnswer.EXECUTED, BankAnswer.NOT_EXECUTED);
  }

  @ParameterizedTest
  @CsvSource({"8, 8", "19, 7", "19, 19", "36, 36", "300, 7"})
  void theGatewaysThatHaveWorkFillThePlacesAndNoMore(int gateways, int atWork) {
    for (KeyedBank each : start(gateways).subList(0, atWork)) {
      IntStream.range(0, 10).forEach(_ -> payUntilDone(each));
    }
    side.clock.runFor(Duration.ofSeconds(6));

    assertThat(mostOut).isEqualTo(PLACES);
    assertThat(Collections.frequency(answers, BankAnswer.EXECUTED)).isEqualTo(10 * atWork);
  }

  @Test
  void withoutTheLedgerAGatewayKeepsToItsEqualShare() {
    KeyedBank gateway = start(12).getFirst();
    side.cutOff.addAll(side.replicaNames.getFirst());

    IntStream.range(0, 6).forEach(_ -> payUntilDone(gateway));
    side.clock.runFor(Duration.ofSeconds(10));

    assertThat(mostOut).isEqualTo(PLACES / 12);
    assertThat(Collections.frequency(answers, BankAnswer.EXECUTED)).isEqualTo(6);
  }

  @Test
  void theLoopsOfOneGatewayTakeTurnsAtItsOnlyPlace() {
    var standing =
        new Standing(
            "stripe",
            new NoNews(),
            () -> Double.POSITIVE_INFINITY,
            ReadLimits.none().atMost(1),
            () -> OptionalLong.of(loop.utcMillis()),
            loop.nanoTime());

    IntStream.range(0, 4)
        .forEach(_ -> payUntilDone(new KeyedBank(loop, new Stripe(), standing, 1)));
    side.clock.runFor(Duration.ofSeconds(2));

    assertThat(mostOut).isOne();
    assertThat(Collections.frequency(answers, BankAnswer.EXECUTED)).isEqualTo(4);
  }

  @Test
  void aPlaceIsNotLentAgainWhileItsRequestMayRun() {
    transferTakes = Duration.ofSeconds(25);
    start(40).forEach(this::payUntilDone);
    side.clock.runFor(Duration.ofSeconds(52));

    assertThat(mostOut).isEqualTo(PLACES);
    assertThat(Collections.frequency(answers, BankAnswer.EXECUTED)).isEqualTo(40);
  }

  @Test
  void thePlacesOfGatewaysThatAreGoneComeBack() {
    List<KeyedBank> gateways = start(PLACES + 1);
    transferTakes = Duration.ofDays(1);
    gateways.subList(0, PLACES).forEach(this::payUntilDone);
    side.clock.runFor(Duration.ofSeconds(1));
    transferTakes = Duration.ZERO;

    payUntilDone(gateways.getLast());
    side.clock.runFor(PlaceLoan.LENGTH);

    assertThat(answers).startsWith(BankAnswer.NOT_EXECUTED).endsWith(BankAnswer.EXECUTED);
  }

  @Test
  void aGatewayThatTheLedgerDoesNotAnswerStillSends() {
    List<KeyedBank> gateways = start(PLACES + 1);
    side.cutOff.addAll(side.replicaNames.getFirst());

    payUntilDone(gateways.getFirst());
    side.clock.runFor(Duration.ofSeconds(2));

    assertThat(answers).containsExactly(BankAnswer.EXECUTED);
  }

  private List<KeyedBank> start(int gateways) {
    List<KeyedBank> all =
        IntStream.range(0, gateways).mapToObj(place -> adapter(place, gateways)).toList();
    side.clock.runFor(Duration.ofSeconds(1));
    return all;
  }

  private KeyedBank adapter(int place, int gateways) {
    var ledger =
        new LedgerClient(
            side.network.attach("stripe-gateway-" + place, Role.GATEWAY), loop, side.replicaNames);
    int atOnce = StripeLimits.transfersAtOnce(gateways);
    var standing =
        new Standing(
            "stripe",
            new NoNews(),
            () -> Double.POSITIVE_INFINITY,
            StripeLimits.shared(ledger, "stripe", () -> gateways, place),
            () -> OptionalLong.of(loop.utcMillis()),
            loop.nanoTime());
    return new KeyedBank(loop, new Stripe(), standing, atOnce);
  }

  private void payUntilDone(KeyedBank bank) {
    int number = numbered++;
    var transfer =
        new Transfer(
            bank.stamp(new Attempt("TW-" + number, number)),
            new Decision("d" + number, "w", Kind.PAY, 1, "EUR", "stripe", "A1", null, null, null));
    bank.handOver(
        List.of(transfer),
        said -> {
          answers.addAll(said);
          if (said.contains(BankAnswer.NOT_EXECUTED)) {
            payUntilDone(bank);
          }
        });
  }

  private static final class NoNews implements BankNews {
    @Override
    public void rejected(String reference, String code, String words) {}

    @Override
    public void returned(String reference, Return.Extent extent, String code, Runnable heard) {}

    @Override
    public void returnsRead(String of, long utcMillis, LongConsumer recorded) {}
  }

  private final class Stripe implements Provider {
    @Override
    public Terms terms() {
      return new Terms("account", Set.of(Kind.PAY), Duration.ofDays(1));
    }

    @Override
    public void send(Transfer transfer, BooleanSupplier mayLeave, Consumer<Word> done) {
      mostOut = Math.max(mostOut, ++out);
      loop.schedule(
          transferTakes,
          () -> {
            out--;
            done.accept(new Word.Executed());
          });
    }

    @Override
    public void lookUp(Attempt attempt, Consumer<Word> done) {
      throw new AssertionError("no transfer is in doubt");
    }

    @Override
    public void returns(String cursor, Consumer<Returns> done, Consumer<Word> failed) {
      throw new AssertionError("no adapter follows returns");
    }
  }
}
