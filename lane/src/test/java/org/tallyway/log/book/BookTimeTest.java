package org.tallyway.log.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.testkit.MemoryKeyValue;

class BookTimeTest {
  private static final Handling PAYOUT = new Handling("bank-0", Hash.ZERO, Handling.Wish.PAYOUT);

  private final KeyValue store = new MemoryKeyValue();
  private final Book book = new Book(store);

  BookTimeTest() {
    book.add(0, Collections.nCopies(3, PAYOUT), 1000);
  }

  @Test
  void anEventIsNeverOlderThanTheOneBeforeEvenAfterARestart() {
    note(book, 1, 5000, 0, PaymentOutcome.PAID);
    book.writeOut();
    var reopened = new Book(store);
    note(reopened, 2, 4000, 1, PaymentOutcome.PAID);
    note(reopened, 3, 6000, 2, PaymentOutcome.PAID);

    assertThat(reopened.written().changes(0, 9).orElseThrow())
        .extracting(DatedChange::utcMs)
        .containsExactly(5000L, 5000L, 6000L);
  }

  @Test
  void eachSlotHasTheTimeOfItsOwnLastEvent() {
    note(book, 1, 2000, 0, PaymentOutcome.AT_BANK);
    note(book, 2, 3000, 0, PaymentOutcome.PAID);
    note(book, 3, 4000, 1, PaymentOutcome.REJECTED);

    assertThat(book.written().lastChanges(List.of(0L, 1L, 2L)))
        .isEqualTo(
            Map.of(
                0L, new DatedChange(new Change(0, PaymentOutcome.PAID), 3000),
                1L, new DatedChange(new Change(1, PaymentOutcome.REJECTED), 4000)));
  }

  @Test
  void aDecisionIsNotDatedIntoAClosedPeriodAndKeepsItsTimeWhenAppliedAgain() {
    List<Handling> late =
        List.of(
            new Handling(
                "bank-0", Hash.ZERO, Handling.Wish.PAYOUT, true, new Origin("engine", "")));
    note(book, 1, 5000, 0, PaymentOutcome.PAID);
    book.add(3, late, 4000);
    note(book, 2, 9000, 1, PaymentOutcome.PAID);
    book.writeOut();
    var reopened = new Book(store);
    reopened.add(3, late, 4000);
    reopened.writeOut();

    assertThat(StoredHandlings.unpacked(store, 3).orElseThrow().loggedAtMs()).isEqualTo(5000);
  }

  private static void note(Book book, long index, long utcMs, long slot, PaymentOutcome outcome) {
    var news = new Command.TakeNotes(utcMs, List.of(new Note(slot, outcome, Note.Next.NO_CHANGE)));
    byte[] bytes = new Command.Dated(utcMs, news).toBytes();
    ((Command.ForBook) Decoder.parse(bytes, Command::decode)).enter(book, index);
  }
}
