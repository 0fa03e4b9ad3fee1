package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.OpenClaim;

/** Gateways whose bank answers their probes and none of their enquiries. Time is simulated. */
class DeafSweepTest {
  private static final String BANK = "bank-0";

  /** The bank has no fences, so transfers that never reached it stay in doubt for a person. */
  @ParameterizedTest(name = "seed {0}, {1} for a person, {2} deaf")
  @CsvSource({"3, 200, 1", "6, 200, 2", "3, 450, 2", "3, 1500, 2", "2, 6000, 1"})
  void theyKeepNoClaimFromAGatewayThatHears(long seed, int forAPerson, int deaf) {
    var side = new PaymentSide(seed, 10_000);
    BankLine line = side.line(BANK);
    line.fences = false;
    for (int gateway = 0; gateway < PaymentSide.GATEWAYS; gateway++) {
      if (gateway < deaf) {
        line.substitute = loop -> deafAdapter(line, loop);
      }
      side.startGateway(gateway);
    }
    side.runFor(Duration.ofSeconds(2));
    line.requestLoss = 1;
    line.timeout = Duration.ofMillis(100);
    side.clock.await(side.send(2, side.issue(forAPerson, BANK)));
    line.requestLoss = 0;
    line.replyLoss = 1;
    List<Receipt> paid = side.issue(200, BANK);
    side.clock.await(side.send(2, paid));
    side.runFor(Duration.ofSeconds(5));
    assertThat(side.executed()).hasSize(200);
    assertThat(inDoubtFrom(side, paid.getFirst())).isEqualTo(200);

    line.replyLoss = 0;
    side.runFor(Duration.ofMinutes(1));

    assertThat(inDoubtFrom(side, paid.getFirst())).isZero();
  }

  private static int inDoubtFrom(PaymentSide side, Receipt first) {
    var query = new DoubtQuery(List.of(), SlotId.of(first.publicPart()), 1000);
    CompletableFuture<Optional<List<OpenClaim>>> doubts =
        side.on(2, (core, done) -> core.inquiries().list(query, done));
    return side.clock.await(doubts).orElseThrow().size();
  }

  @SuppressWarnings("unchecked") // The types of Bank.enquire's arguments.
  private static Bank deafAdapter(BankLine line, Loop loop) {
    line.substitute = null;
    Bank real = line.adapterOn(loop);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (!method.getName().equals("enquire")) {
            return method.invoke(real, arguments);
          }
          var answers = Collections.nCopies(((List<?>) arguments[0]).size(), BankAnswer.UNKNOWN);
          loop.execute(() -> ((Consumer<List<BankAnswer>>) arguments[2]).accept(answers));
          return null;
        };
    return (Bank)
        Proxy.newProxyInstance(Bank.class.getClassLoader(), new Class<?>[] {Bank.class}, handler);
  }
}
