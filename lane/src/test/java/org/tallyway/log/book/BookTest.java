package org.tallyway.log.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Handling.Wish;
import org.tallyway.log.ids.Placement;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.testkit.MemoryKeyValue;

class BookTest {
  private static final Handling ASKED = new Handling("a", Hash.ZERO, Wish.PAYOUT);
  private static final Handling UNASKED = new Handling("a", Hash.ZERO, Wish.RECEIPT);
  private static final Handling OTHER_BANK = new Handling("b", Hash.ZERO, Wish.PAYOUT);
  private static final Remarks TOO_OLD = Remarks.waiting(WaitReason.TOO_OLD);

  private final MemoryKeyValue store = new MemoryKeyValue();
  private Book book = new Book(store);

  @Test
  void eachUnfinishedDecisionIsInTheGroupOfItsBankAndStage() {
    book.add(1022, List.of(ASKED, UNASKED, OTHER_BANK, ASKED, UNASKED), 5);
    assertThat(in("a", Stage.IN_HAND)).containsExactly(1022L, 1025L);
    book.ask(1, List.of(new Ask(new Placement(1022, 5, 1), ASKED)), 900);
    book.take(2, List.of(note(1022, PaymentOutcome.PAID), new Note(1025, Note.Next.STOP)), 950);
    reopen();

    assertThat(in("a", Stage.IN_HAND)).containsExactly(1023L);
    assertThat(in("b", Stage.IN_HAND)).containsExactly(1024L);
    assertThat(in("a", Stage.STOPPED)).containsExactly(1025L);
    assertThat(in("a", Stage.NEW)).containsExactly(1026L);
    assertThat(unfinished())
        .extracting(Tracked::sinceUtcMs, Tracked::markedUtcMs)
        .containsExactly(tuple(900L, 900L), tuple(5L, 5L), tuple(5L, 950L), tuple(5L, 5L));
  }

  @Test
  void aCashOutThatIsFreedFromADoubtKeepsItsPriority() {
    var instant = new Handling("a", Hash.ZERO, Wish.INSTANT_PAYOUT);
    book.add(0, List.of(ASKED, instant, UNASKED), 0);
    book.ask(1, List.of(new Ask(new Placement(0, 3, 2), instant)), 0);
    for (int slot = 0; slot < 3; slot++) {
      take(2 + 2 * slot, new Note(slot, PaymentOutcome.IN_DOUBT, Note.Next.DOUBT));
      reopen();
      take(3 + 2 * slot, new Note(slot, PaymentOutcome.NOT_SENT, Note.Next.CARRY));
    }

    assertThat(in("a", Stage.TO_CARRY)).containsExactly(0L);
    assertThat(in("a", Stage.TO_HURRY)).containsExactly(1L, 2L);
  }

  @Test
  void aHandlingOfFormatVersionTwoReadsAsItDid() {
    for (Handling handling : List.of(ASKED, UNASKED)) {
      Wire old = out -> out.text("a").put(Hash.ZERO).bool(handling.asked());
      assertThat(Decoder.parse(old.toBytes(), Handling::decode)).isEqualTo(handling);
    }
  }

  @Test
  void noNoteFollowsAFinalOutcome() {
    book.add(0, List.of(ASKED, ASKED), 0);
    take(1, note(0, PaymentOutcome.PAID), note(1, PaymentOutcome.CANCELLED));
    take(
        2,
        note(0, PaymentOutcome.NOT_SENT),
        note(0, PaymentOutcome.RETURNED),
        note(7, PaymentOutcome.PAID),
        new Note(1, PaymentOutcome.UNKNOWN, Note.Next.STOP, TOO_OLD));

    assertThat(feed())
        .containsExactly(
            new Change(0, PaymentOutcome.PAID), new Change(1, PaymentOutcome.CANCELLED));
    assertThat(book.sizes()).isEmpty();
  }

  @Test
  void changesToReturnsAreTakenOnceAndInOrderAndOnlyForWhatWasPaid() {
    book.add(0, List.of(ASKED, ASKED), 0);
    take(1, note(1, PaymentOutcome.CANCELLED));
    var back = new Change(0, PaymentOutcome.RETURNED, Remarks.ofBank("AC04", 0));
    var undone = new Change(0, PaymentOutcome.PAID);
    book.takeReturns(2, "", "2", List.of(back, new Change(1, PaymentOutcome.RETURNED)));
    book.takeReturns(3, "2", "3", List.of(undone));
    reopen();
    book.takeReturns(4, "", "2", List.of(back));
    take(5, note(0, PaymentOutcome.RETURNED));

    assertThat(feed())
        .containsExactly(new Change(1, PaymentOutcome.CANCELLED), undone, back, undone);
    assertThat(book.cursor()).isEqualTo("3");
  }

  @Test
  void aRejectedPayoutThatItsBankPaidAfterAllIsPaidWithAnEvent() {
    book.add(0, List.of(ASKED), 0);
    take(1, note(0, PaymentOutcome.REJECTED));
    book.takeReturns(2, "", "1", List.of(new Change(0, PaymentOutcome.PAID)));
    take(3, note(0, PaymentOutcome.REJECTED));
    assertThat(feed())
        .containsExactly(
            new Change(0, PaymentOutcome.REJECTED), new Change(0, PaymentOutcome.PAID));
  }

  @Test
  void aReasonThatArrivesAfterAPersonHasResumedThePayoutIsDropped() {
    var listing = new Note(0, PaymentOutcome.UNKNOWN, Note.Next.NO_CHANGE, TOO_OLD);
    book.add(0, List.of(ASKED), 0);
    take(1, new Note(0, Note.Next.STOP), new Note(0, Note.Next.RESUME), listing);
    take(2, new Note(0, Note.Next.RESUME), listing);

    assertThat(feed())
        .containsExactly(
            new Change(0, PaymentOutcome.NOT_SENT, TOO_OLD),
            new Change(0, PaymentOutcome.NOT_SENT));
    assertThat(in("a", Stage.TO_CARRY)).containsExactly(0L);
  }

  @Test
  void commandsThatAreAppliedAgainAfterACrashAddNoEvent() {
    for (int life = 0; life < 2; life++) {
      book.add(0, List.of(ASKED), 0);
      take(1, note(0, PaymentOutcome.IN_DOUBT));
      take(2, note(0, PaymentOutcome.NOT_SENT));
      reopen();
    }
    assertThat(feed())
        .extracting(Change::outcome)
        .containsExactly(PaymentOutcome.IN_DOUBT, PaymentOutcome.NOT_SENT);
    assertThat(book.sizes().values()).containsExactly(1L);
  }

  @Test
  void aGroupOfMorePagesThanOneSearchReadsIsFoundWhole() {
    List<Long> slots =
        LongStream.range(0, 600).map(page -> page * Windows.SIZE + 3).boxed().toList();
    slots.forEach(slot -> book.add(slot, List.of(ASKED), 0));
    reopen();
    assertThat(in("a", Stage.IN_HAND)).isEqualTo(slots);
  }

  @Test
  void aSearchPassesOverPagesThatAreAllTooNewAndOverNoOther() {
    book.add(0, List.of(ASKED), 10);
    book.add(1, List.of(ASKED), 500_000);
    book.add(1024, List.of(ASKED), 500_000);
    book.add(2048, List.of(ASKED), 20);
    assertThat(onOldPages()).containsExactly(0L, 1L, 2048L);

    take(1, note(0, PaymentOutcome.PAID), note(1, PaymentOutcome.PAID));
    assertThat(onOldPages()).containsExactly(2048L);

    reopen();
    book.add(2049, List.of(OTHER_BANK), 600_000);
    assertThat(onOldPages()).containsExactly(2048L);
  }

  @Test
  void theGroupsAgreeWithThePagesWhateverNewsComes() {
    var random = new SplittableRandom(7);
    for (long page = 0; page < 4; page++) {
      book.add(page * 1024 + 1020, List.of(ASKED, UNASKED, OTHER_BANK, ASKED, ASKED, ASKED), 1);
    }
    for (int index = 1; index < 2000; index++) {
      int outcomes = random.nextInt(100) == 0 ? PaymentOutcome.RECORDED.ordinal() : 4;
      WaitReason reason = WaitReason.values()[random.nextInt(WaitReason.values().length)];
      take(
          index,
          new Note(
              random.nextInt(4) * 1024L + 1020 + random.nextInt(6),
              PaymentOutcome.values()[random.nextInt(outcomes)],
              Note.Next.values()[random.nextInt(Note.Next.values().length)],
              random.nextBoolean() ? Remarks.NONE : Remarks.waiting(reason)));
      if (random.nextInt(20) == 0) {
        reopen();
      }
      if (random.nextBoolean()) {
        List<Tracked> grouped = new ArrayList<>();
        book.sizes()
            .forEach(
                (group, size) -> {
                  List<Tracked> found = book.in(group, 0, _ -> true, _ -> true, 100).items();
                  assertThat((long) found.size()).isEqualTo(size);
                  grouped.addAll(found);
                });
        assertThat(grouped).containsExactlyInAnyOrderElementsOf(unfinished());
      }
    }
  }

  @Test
  void aBookOfFormatVersion2OpensWholeAndItsLoggedNotesGiveTheEventsThatTheyGaveThen() {
    // Paid; handed back; stopped; and only receipted. The last three name bank 0, which is "a".
    Wire page =
        out ->
            out.number(5)
                .number(4)
                .raw(new byte[] {0x14, 0x31, 0x51, 0x01})
                .list(List.of("a"), Encoder::text)
                .raw(new byte[] {0, 0, 0})
                .number(0);
    Wire event = out -> out.number(1).number(0).choice(PaymentOutcome.PAID);
    Wire position = out -> out.number(9).number(1);
    store.write(
        new Batch()
            .put(Keys.PAGE.of(0), page.toBytes())
            .put(Keys.UNFINISHED.of(0), new byte[0])
            .put(Keys.CHANGES.of(1), event.toBytes())
            .put(Keys.POSITION.of(0), position.toBytes()));
    book = new Book(store);
    assertThat(in("a", Stage.TO_CARRY)).containsExactly(1L);
    assertThat(in("a", Stage.NEW)).containsExactly(3L);

    book.takeUndated(9, List.of(note(1, PaymentOutcome.PAID)));
    book.takeUndated(10, List.of(new Note(1, Note.Next.STOP), note(0, PaymentOutcome.RETURNED)));
    reopen();
    assertThat(in("a", Stage.STOPPED)).containsExactly(1L, 2L);
    assertThat(feed())
        .containsExactly(
            new Change(0, PaymentOutcome.PAID), new Change(0, PaymentOutcome.RETURNED));
  }

  private List<Long> in(String bank, Stage stage) {
    var group = new Group(bank, stage, Optional.empty());
    List<Long> slots = new ArrayList<>();
    for (OptionalLong from = OptionalLong.of(0); from.isPresent(); ) {
      StoredBook.Found found = book.in(group, from.getAsLong(), _ -> true, _ -> true, 100);
      found.items().forEach(payout -> slots.add(payout.slot()));
      from = found.next();
    }
    return slots;
  }

  private List<Long> onOldPages() {
    var group = new Group("a", Stage.IN_HAND, Optional.empty());
    return book.in(group, 0, share -> share.sinceUtcMs() < 100, _ -> true, 10).items().stream()
        .map(Tracked::slot)
        .toList();
  }

  private List<Tracked> unfinished() {
    return book.written().open(0, _ -> true, 100).items();
  }

  private List<Change> feed() {
    return book.written().changes(0, 100).orElseThrow().stream().map(DatedChange::change).toList();
  }

  private void take(long index, Note... notes) {
    book.take(index, List.of(notes), 1);
  }

  private void reopen() {
    book.writeOut();
    book = new Book(store);
  }

  private static Note note(long slot, PaymentOutcome outcome) {
    return new Note(slot, outcome, Note.Next.NO_CHANGE);
  }

  @Test
  void aLaterDecisionInAPageMakesNoEarlierOneYounger() {
    book.add(0, List.of(ASKED), 1_000_000);
    book.add(1, List.of(ASKED), 1_000_900);
    reopen();
    book.add(2, List.of(ASKED), 1_001_800);
    book.add(3, List.of(ASKED), 90_000_000);
    reopen();

    assertThat(unfinished())
        .extracting(Tracked::sinceUtcMs)
        .containsExactly(1_000_000L, 1_000_000L, 1_001_800L, 90_000_000L);
  }

  @Test
  void whatCameBackOfAPaymentThatTheBookLacksIsToldOnceItIsAskedFor() {
    var back = new Change(7, PaymentOutcome.RETURNED, Remarks.ofBank("AC04", 0));
    book.takeReturns(1, "", "1", List.of(back));
    reopen();
    assertThat(feed()).isEmpty();

    book.ask(2, List.of(new Ask(new Placement(7, 1, 0), ASKED)), 900);

    assertThat(feed()).containsExactly(new Change(7, PaymentOutcome.PAID), back);
  }

  @Test
  void anyReturnThatTheLastReleaseNotedIsToBeComparedWithTheLedger() {
    assertThat(book.uncheckedFrom()).isEqualTo(Book.ALL_CHECKED);

    book.takeUndated(99, List.of(note(0, PaymentOutcome.RETURNED)));

    assertThat(book.uncheckedFrom()).isZero();
  }
}
