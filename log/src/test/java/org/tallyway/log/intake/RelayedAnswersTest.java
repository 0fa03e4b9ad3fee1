package org.tallyway.log.intake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.log.intake.RelayedAnswers.Told;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;

class RelayedAnswersTest {
  private final Random random = new Random(1);

  @Test
  void everyAnswerComesBackAsItWas() {
    for (int i = 0; i < 300; i++) {
      var part =
          new RelayedAnswers(random.nextBoolean(), some(random.nextInt(Admission.ROUND + 1)));

      assertThat(RelayedAnswers.parse(part.toBytes(), RelayedAnswersTest::idOf)).isEqualTo(part);
    }
  }

  @Test
  void aPartThatIsCutShortIsRefused() {
    byte[] whole = new RelayedAnswers(true, some(8)).toBytes();

    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> RelayedAnswers.parse(cut, RelayedAnswersTest::idOf))
          .isInstanceOf(InvalidException.class);
    }
  }

  private static String idOf(int row) {
    return "lön-" + row;
  }

  private List<Told> some(int count) {
    return IntStream.range(0, count).mapToObj(row -> new Told(row, answer(idOf(row)))).toList();
  }

  private Answer answer(String id) {
    String receipt =
        List.of("", "tw1." + part(), "tw1." + part() + "." + part()).get(random.nextInt(3));
    var issued =
        new DecisionResult.Issued(
            id, random.nextInt(8), random.nextLong(1L << 40), random.nextInt(1 << 20), receipt);
    var refusal = new PaymentResult.Refused(PaymentResult.Refusal.INVALID_RECEIPT, "why", true);
    return switch (random.nextInt(6)) {
      case 0 -> new Answer.Decided(NoReceiptResults.overloaded(id));
      case 1 -> new Answer.Decided(issued);
      case 2 -> standing(issued, PaymentOutcome.NOT_SENT, Optional.of(refusal));
      default ->
          standing(
              issued,
              PaymentOutcome.values()[random.nextInt(PaymentOutcome.values().length)],
              Optional.empty());
    };
  }

  private Answer standing(
      DecisionResult.Issued issued,
      PaymentOutcome outcome,
      Optional<PaymentResult.Refused> refusal) {
    return new Answer.Standing(
        new PayoutResult.Logged(
            issued, part(), outcome, Remarks.NONE, refusal, random.nextLong(1L << 42)));
  }

  private String part() {
    byte[] bytes = new byte[1 + random.nextInt(300)];
    random.nextBytes(bytes);
    return Bytes.wrap(bytes).base64Url();
  }
}
