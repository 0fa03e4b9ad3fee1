package org.tallyway.log.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.dispatch.NextStep.Action;
import org.tallyway.log.dispatch.NextStep.Case;
import org.tallyway.log.link.Delivered;
import org.tallyway.protocol.decision.PaymentOutcome;

/** Each rule is checked for every kind of payout and every answer. */
class NextStepTest {
  private static final List<Delivered> UNSETTLED =
      Stream.concat(
              Arrays.stream(PaymentResult.Delay.values()).map(NextStepTest::putOff),
              Stream.of(
                  Delivered.NOT_SENT, Delivered.UNKNOWN, new Delivered(PaymentOutcome.IN_DOUBT)))
          .toList();

  private static Delivered putOff(PaymentResult.Delay why) {
    return Delivered.of(new PaymentReply(new PaymentResult.Retry(why, "", 100)));
  }

  private static List<Case> cases(Predicate<Case> wanted) {
    List<Case> all = new ArrayList<>();
    for (Source source : Source.values()) {
      for (Priority priority : Priority.values()) {
        for (int tries : List.of(1, 2, 10, 100_000)) {
          all.add(new Case(source, priority, false, tries));
          all.add(new Case(source, priority, true, tries));
        }
      }
    }
    return all.stream().filter(wanted).toList();
  }

  private static Stream<NextStep> afterTries(Predicate<Case> wanted, List<Delivered> answers) {
    return cases(wanted).stream()
        .flatMap(each -> answers.stream().map(heard -> NextStep.afterTry(each, heard, 100)));
  }

  @Test
  void oneThatNamesAnotherIsNeverSentAgainUnjudged() {
    Stream<NextStep> afterQuestions =
        cases(Case::follows).stream()
            .flatMap(
                each ->
                    Arrays.stream(PaymentOutcome.values())
                        .map(heard -> NextStep.afterQuestion(each, heard)));

    assertThat(Stream.concat(afterTries(Case::follows, UNSETTLED), afterQuestions))
        .extracting(NextStep::action)
        .contains(Action.JUDGE)
        .doesNotContain(Action.SEND);
  }

  @Test
  void aRefusalAnAcceptanceOrABankThatIsDownEndsIt() {
    List<Delivered> answers = new ArrayList<>();
    answers.add(new Delivered(PaymentOutcome.AT_BANK));
    answers.add(putOff(PaymentResult.Delay.BANK_DOWN));
    for (PaymentResult.Refusal why : PaymentResult.Refusal.values()) {
      answers.add(Delivered.of(new PaymentReply(new PaymentResult.Refused(why, "", true))));
    }

    assertThat(afterTries(_ -> true, answers)).containsOnly(NextStep.END);
  }

  @Test
  void aDoubtFromTheBookGetsOnePresentation() {
    assertThat(afterTries(each -> each.source() == Source.DOUBT, UNSETTLED))
        .containsOnly(NextStep.END);
  }

  @Test
  void onlyNewBulkWorkLeavesABankThatHasNoRoom() {
    for (Case each : cases(its -> its.source() != Source.DOUBT)) {
      assertThat(
              NextStep.afterTry(each, putOff(PaymentResult.Delay.OVERLOADED), 100).action()
                  == Action.END)
          .as("%s", each)
          .isEqualTo(each.priority() == Priority.BULK && each.source() != Source.BACKLOG);
    }
  }

  @Test
  void aPauseIsAsLongAsTheGatewayAsksAndNeverOverTwoSeconds() {
    List<Delivered> retries = UNSETTLED.stream().filter(its -> its.retry().isPresent()).toList();

    assertThat(afterTries(_ -> true, retries).filter(step -> step.action() != Action.END))
        .isNotEmpty()
        .allMatch(step -> step.pauseMillis() >= 100 && step.pauseMillis() <= 2000);
  }

  @Test
  void aPaymentSideThatDoesNotAnswerIsAskedAgainAndSentNothing() {
    assertThat(cases(_ -> true))
        .allMatch(
            each -> NextStep.afterQuestion(each, PaymentOutcome.UNKNOWN).action() == Action.ASK);
  }
}
