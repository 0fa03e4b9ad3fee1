package org.tallyway.log.book;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.spend.Fact;
import org.tallyway.testkit.MemoryKeyValue;

/**
 * Prints what an outcome costs a replica, as a fact and as a note. Banks take 1 to 3 s, at random.
 */
public final class BookBenchmark {
  private static final int STEPS_IN_SECOND = 20;
  private static final int STEPS_IN_FACT = 4;
  private static final int PAYMENTS = 1_800_000;

  private BookBenchmark() {}

  public static void main(String[] arguments) {
    for (int round = 0; round < 3; round++) {
      for (int rate : List.of(480, 6000, 300_000)) {
        measure(rate, false);
        measure(rate, true);
      }
    }
  }

  private static void measure(int rate, boolean asFacts) {
    var store = new MemoryKeyValue();
    var book = new Book(store);
    var dice = new SplittableRandom(1);
    var threads = ManagementFactory.getThreadMXBean();
    var handlings =
        Collections.nCopies(
            rate / STEPS_IN_SECOND, new Handling("bank", Hash.ZERO, Handling.Wish.PAYOUT, true));
    var due = new TreeMap<Long, List<Long>>();
    long nanos = 0;
    long replicated = 0;
    long logged = 0;
    for (long step = 0; logged < PAYMENTS || !due.isEmpty(); step++) {
      long first =
          Windows.firstSlot(step / STEPS_IN_SECOND) + step % STEPS_IN_SECOND * handlings.size();
      for (int i = 0; i < handlings.size() && logged < PAYMENTS; i++, logged++) {
        long at = step + dice.nextInt(STEPS_IN_SECOND, 3 * STEPS_IN_SECOND);
        due.computeIfAbsent(asFacts ? at - at % STEPS_IN_FACT : at, _ -> new ArrayList<>())
            .add(first + i);
        if (i == 0) {
          book.add(first, handlings, 1 + step * 1000 / STEPS_IN_SECOND);
        }
      }
      List<Long> paid = due.remove(step);
      if (paid != null) {
        byte[] bytes = (asFacts ? facts(paid, step) : notes(paid)).toBytes();
        replicated += bytes.length;
        nanos -= threads.getCurrentThreadCpuTime();
        ((Command.ForBook) Decoder.parse(bytes, Command::decode)).enter(book, step);
        if (step % STEPS_IN_FACT == 0) {
          book.writeOut();
        }
        nanos += threads.getCurrentThreadCpuTime();
      }
    }
    book.writeOut();
    var stored = new AtomicInteger();
    List.of(Keys.PAGE, Keys.CHANGES)
        .forEach(
            kind ->
                kind.scan(
                    store, 0, (key, value) -> stored.addAndGet(key.length + value.length) > 0));
    System.out.printf(
        "%d a second, as %s: %d ns, %.2f bytes replicated, %.2f stored%n",
        rate,
        asFacts ? "facts" : "notes",
        nanos / logged,
        (double) replicated / logged,
        stored.doubleValue() / logged);
  }

  private static Command notes(List<Long> slots) {
    return new Command.TakeNotes(
        1,
        slots.stream()
            .map(slot -> new Note(slot, PaymentOutcome.PAID, Note.Next.NO_CHANGE))
            .toList());
  }

  private static Command facts(List<Long> slots, long step) {
    Map<Long, Fact> byPage = new TreeMap<>();
    for (long slot : slots) {
      var id = new SlotId(0, slot);
      byPage
          .computeIfAbsent(
              Page.numberOf(slot), _ -> Fact.of(id, Fact.Kind.EXECUTED).numbered(step, 1L << 41))
          .offsets()
          .set(id.offset());
    }
    return new Command.TakeFacts("", "", List.copyOf(byPage.values()));
  }
}
