package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.archive.TestLane.tag;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;

class AnswererTest {
  private final TestLane lane = new TestLane(TestLane.inMemory(), 1);
  private final Answerer answerer = new Answerer(lane.archive);

  @BeforeEach
  void sealTwoWindows() {
    for (int window = 0; window < 2; window++) {
      lane.fill(100, 10);
      lane.seal();
    }
  }

  /** A page of open demands is one board node's word, and a failure here would halt the log. */
  @Test
  void aDemandThatNoBoardWouldAdmitGetsNoAnswerAndThrowsNothing() {
    long most = Decoder.MAX_NUMBER;
    for (Demand invented :
        List.of(
            new Demand.NthEntry(0, tag(0), 0, 0),
            new Demand.NthEntry(0, tag(0), most, most / 2),
            Demand.NthEntry.atSeal(0, tag(0), most, -1),
            Demand.NthEntry.atSeal(0, tag(0), most, most / 2 - 1),
            new Demand.Range(0, 100, 1),
            new Demand.Range(0, 5, 0),
            new Demand.Range(0, 90, 32),
            new Demand.Range(0, Windows.firstSlot(1) - 1, 32),
            new Demand.Range(0, most, 32))) {
      assertThat(answerer.answer(new OpenDemand(invented, most, most, most, most)))
          .as("%s", invented)
          .isEmpty();
    }
  }

  @Test
  void aDemandThatNamesASealIsAnsweredAsThingsStoodThen() {
    long then =
        lane.entriesOf(tag(0)).stream()
            .filter(entry -> Windows.windowOf(entry.leaf().slot()) == 0)
            .count();
    assertThat(then).isBetween(1L, lane.entriesOf(tag(0)).size() - 1L);

    assertThat(accepted(Demand.NthEntry.atSeal(0, tag(0), then, 0)))
        .isInstanceOf(Answer.Entries.class);
    assertThat(accepted(Demand.NthEntry.atSeal(0, tag(0), then + 1, 0)))
        .isInstanceOfSatisfying(
            Answer.Count.class, count -> assertThat(count.proof().count()).isEqualTo(then));
  }

  @Test
  void everyKindOfDemandGetsAnAnswerThatTheBoardAccepts() {
    long count = lane.entriesOf(tag(0)).size();
    assertThat(accepted(inclusion(lane.entries.get(150)))).isInstanceOf(Answer.Leaves.class);
    assertThat(accepted(new Demand.NthEntry(0, tag(0), 1, 2))).isInstanceOf(Answer.Entries.class);
    assertThat(accepted(new Demand.NthEntry(0, tag(0), count, 2)))
        .isInstanceOf(Answer.Entries.class);
    assertThat(accepted(new Demand.NthEntry(0, tag(0), count + 1, 2)))
        .isInstanceOf(Answer.Count.class);
    assertThat(accepted(new Demand.NthEntry(0, tag(77), Decoder.MAX_NUMBER, 2)))
        .isInstanceOf(Answer.Count.class);
    assertThat(accepted(new Demand.Range(0, 68, 32))).isInstanceOf(Answer.Entries.class);
  }

  @Test
  void aReceiptForAVoidedSlotIsAnsweredWithTheVoid() {
    var answer = (Answer.Leaves) accepted(inclusion(TestLane.entry(500, tag(1), 1)));
    assertThat(answer.proof().only().isVoid()).isTrue();
  }

  @Test
  void aReceiptIsProvenThoughItsEntryIsGoneAndNoOtherForItsSlotIs() {
    long slot = lane.archive.nextSlot();
    Entry gone = TestLane.entry(slot, tag(77), 1);
    lane.archive.appendHashOnly(gone.leaf());
    lane.seal();

    assertThat(accepted(inclusion(gone))).isInstanceOf(Answer.Leaves.class);
    assertThat(answerer.answer(open(inclusion(TestLane.entry(slot, tag(78), 1)), 3))).isEmpty();
  }

  @Test
  void whatIsNotCertifiedHereYetWaits() {
    lane.fill(1, 1);
    lane.archive.closeWindow().join();
    assertThat(answerer.answer(open(inclusion(lane.entries.getLast()), 2))).isEmpty();
    assertThat(answerer.answer(open(new Demand.NthEntry(0, tag(77), 1, 3), 3))).isEmpty();
    assertThat(answerer.answer(open(new Demand.NthEntry(1, tag(0), 1, 2), 2))).isEmpty();
  }

  @Test
  void anOrdinalThatWasSkippedUnderAnEarlierBondGetsTheNextEntry() {
    long slot = lane.archive.nextSlot();
    lane.archive.append(
        List.of(
            RawEntry.of(TestLane.entry(slot, tag(77), 1)),
            RawEntry.of(TestLane.entry(slot + 1, tag(77), 70)),
            RawEntry.of(TestLane.entry(slot + 2, tag(77), 71))));
    lane.seal();
    var skipped = new Demand.NthEntry(0, tag(77), 2, 3);

    assertThat(answerer.answer(open(skipped, 3))).isEmpty();
    var next = (Answer.Entries) answerer.answer(new OpenDemand(skipped, 2, 3, 0, 0)).orElseThrow();
    assertThat(next.entries().getFirst().leaf().ordinal()).isEqualTo(70);
  }

  private Answer accepted(Demand demand) {
    Answer answer = answerer.answer(open(demand, 2)).orElseThrow();
    answer.check(lane.board.record(answer.window()));
    assertThat(answer.answers(open(demand, 2))).isTrue();
    assertThat(answer.toBytes().length).isLessThanOrEqualTo(demand.worstAnswerBytes());
    return answer;
  }

  private static Demand inclusion(Entry entry) {
    return new Demand.Inclusion(TestBoard.receipt(entry.leaf()));
  }

  private static OpenDemand open(Demand demand, long sealedWindows) {
    return new OpenDemand(demand, 1, sealedWindows, 0, 0);
  }
}
