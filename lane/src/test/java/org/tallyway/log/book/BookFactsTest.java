package org.tallyway.log.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.Fact;
import org.tallyway.spend.OutcomeRule;
import org.tallyway.testkit.MemoryKeyValue;

class BookFactsTest {
  private static final Handling PLAIN = new Handling("a", Hash.ZERO, Handling.Wish.PAYOUT, true);
  private static final PaymentReport UNSENT = PaymentReport.of(PaymentOutcome.NOT_SENT);

  private final MemoryKeyValue store = new MemoryKeyValue();
  private Book book = new Book(store);

  @Test
  void theFeedHasEachChangeThatTheRuleDerivesOnceWhateverIsRepeated() {
    int slots = 3 * Page.SLOTS;
    book.add(0, Collections.nCopies(slots, PLAIN), 1);
    var standing = new ArrayList<>(Collections.nCopies(slots, UNSENT));
    var expected = new ArrayList<Change>();
    var dice = new SplittableRandom(3);
    for (int step = 1; step <= 200; step++) {
      var offsets = new BitSet();
      dice.ints(1 << dice.nextInt(10), 0, Page.SLOTS).forEach(offsets::set);
      Fact fact = fact(dice.nextInt(slots), Fact.Kind.values()[dice.nextInt(5)]).about(offsets);
      offsets.stream()
          .map(at -> (int) fact.run().slot(at).slot())
          .forEach(
              slot -> {
                PaymentReport before = standing.get(slot);
                PaymentReport after = OutcomeRule.after(before, fact);
                if (after.outcome() == PaymentOutcome.RETURNED
                    && OutcomeRule.replaces(Fact.Kind.EXECUTED, before.outcome())) {
                  expected.add(new Change(slot, PaymentOutcome.PAID));
                }
                if (!standing.set(slot, after).equals(after)) {
                  expected.add(new Change(slot, after.outcome()));
                }
              });
      String from = book.cursor();
      book.takeFacts(2L * step, from, "" + step, List.of(fact));
      book.takeFacts(2L * step + 1, from, "stale", List.of(fact(0, Fact.Kind.RETURNED)));
      if (dice.nextInt(5) == 0) {
        book.writeOut();
        book = new Book(store);
      }
    }

    var feed = new ArrayList<Change>();
    while (feed.addAll(
        book.written().changes(feed.size(), dice.nextInt(1, 1500)).orElseThrow().stream()
            .map(DatedChange::change)
            .toList())) {}
    assertThat(feed).isEqualTo(expected);
  }

  @Test
  void anExecutionThatMayHaveTakenMoneyWaitsForTheLeadersLook() {
    book.add(0, List.of(PLAIN, new Handling("a", Hash.ZERO, Handling.Wish.PAYOUT)), 1);
    book.takeFacts(1, "", "1", List.of(fact(0, Fact.Kind.EXECUTED), fact(1, Fact.Kind.EXECUTED)));
    book.writeOut();
    book = new Book(store);

    assertThat(book.written().changes(0, 9))
        .contains(List.of(new DatedChange(new Change(0, PaymentOutcome.PAID), 0)));
    assertThat(
            book.in(new Group("a", Stage.EXECUTED, Optional.empty()), 0, _ -> true, _ -> true, 9)
                .items())
        .extracting(Tracked::slot)
        .containsExactly(1L);
  }

  @Test
  void notesAreReadBackInAnyOrderAndTakeAByteEachInARow() {
    var dice = new SplittableRandom(5);
    List<Note> mixed =
        Stream.generate(
                () ->
                    new Note(
                        dice.nextLong(1L << dice.nextInt(50)), Note.Next.values()[dice.nextInt(2)]))
            .limit(1000)
            .toList();
    Wire all = out -> Note.encodeAll(out, mixed);
    Wire row =
        out ->
            Note.encodeAll(
                out,
                LongStream.range(0, 1000)
                    .mapToObj(slot -> new Note(slot, Note.Next.CARRY))
                    .toList());

    assertThat(Decoder.parse(all.toBytes(), Note::decodeAll)).isEqualTo(mixed);
    assertThat(row.toBytes().length).isLessThan(1020);
  }

  @Test
  void pagesAndEventsOfPaidDecisionsTakeUnderTwoBytesEach() {
    int slots = 20 * Page.SLOTS;
    book.add(0, Collections.nCopies(slots, PLAIN), 1);
    int[] turns = new SplittableRandom(9).ints(slots, 0, 10).toArray();
    for (int step = 0; step < 200; step++) {
      int first = step / 10 * Page.SLOTS;
      var offsets = new BitSet();
      for (int at = 0; at < Page.SLOTS; at++) {
        offsets.set(at, turns[first + at] == step % 10);
      }
      book.takeFacts(
          step + 1,
          book.cursor(),
          "" + step,
          List.of(fact(first, Fact.Kind.EXECUTED).about(offsets)));
    }
    assertThat(book.sizes()).isEmpty();

    var bytes = new AtomicInteger();
    List.of(Keys.PAGE, Keys.CHANGES)
        .forEach(
            kind ->
                kind.scan(
                    store, 0, (key, value) -> bytes.addAndGet(key.length + value.length) > 0));
    assertThat(bytes).hasValueBetween(slots, 2 * slots);
  }

  private static Fact fact(long slot, Fact.Kind kind) {
    return Fact.of(new SlotId(0, slot), kind);
  }
}
