package org.tallyway.log.book;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallyway.archive.Salvage;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/**
 * Times what the book does for a batch of a given size, on RocksDB. Its arguments are an empty
 * folder and the number of rows.
 */
public final class BatchBenchmark {
  private static final String NAME = "payday";
  private static final int STEP = 4096;

  private BatchBenchmark() {}

  public static void main(String[] args) {
    long rows = Long.parseLong(args[1]);
    try (KeyValue store =
        Salvage.IndexPlace.onDisk(Path.of(args[0]), RocksKeyValue.Memory.LARGE).open()) {
      var book = new Book(store);
      // They are deleted as it goes, as when a lane packs them into objects.
      List<Handling> signed =
          IntStream.range(0, BatchHeader.MAX_COUNT)
              .mapToObj(
                  i ->
                      new Handling(
                          "bank-" + i % 14,
                          Hash.ZERO,
                          Handling.Wish.PAYOUT,
                          true,
                          new Origin("engine", NAME)))
              .toList();
      time(
          "log every row",
          () -> {
            for (long slot = 0; slot < rows; slot += signed.size()) {
              book.add(slot, signed, 1);
              if (slot % (1 << 20) == 0) {
                store.write(new Batch().deleteRange(Keys.HANDLINGS.of(0), Keys.HANDLINGS.of(slot)));
              }
            }
            return book.sizes();
          });
      time("open the book", () -> new Book(store).sizes());
      time("show", () -> book.written().batches().counts(NAME).of(PaymentOutcome.NOT_SENT));
      time("list what needs a person", () -> book.written().needingPerson(0, _ -> true, STEP));
      time(
          "approve",
          () -> {
            book.end(
                BatchRecord.none(NAME).at(new BatchStanding(BatchStanding.Phase.APPROVED, 1, 1)));
            return book.written().batches().unfinished().size();
          });
      time(
          "release every row",
          () -> {
            for (long slot = 0; slot < rows; slot += STEP) {
              List<Verdicts.Verdict> verdicts = new ArrayList<>();
              book.written()
                  .inBatch(NAME, BatchCounts.Unsent.AWAITING, slot, STEP)
                  .items()
                  .forEach(row -> Verdicts.add(verdicts, row.slot(), Verdicts.Finding.SEND));
              book.take(new Verdicts(2, verdicts));
            }
            return book.written().batches().counts(NAME).of(BatchCounts.Unsent.RELEASED);
          });
    }
  }

  private static void time(String what, Supplier<?> work) {
    long began = System.nanoTime();
    Object result = work.get();
    System.out.printf(
        Locale.ROOT, "%s: %.1f ms, giving %s%n", what, (System.nanoTime() - began) / 1e6, result);
  }
}
