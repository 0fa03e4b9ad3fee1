package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.ledger.early.EarlyReceipts;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DiskAppendFile;
import org.tallyway.testkit.ReceiptPrinter;

/** A file of three receipts, as release 0.2.1 left it. */
class EarlyReceiptsTest {
  private static final Check.Begin SEALED = new Check.Begin(0, 1);

  private final List<PublicPart> parts = new ArrayList<>();
  private final List<Long> starts = new ArrayList<>();
  @TempDir private Path data;

  @BeforeEach
  void writeFile() {
    var decision = new Decision("id", "worker", Kind.PAY, 1, "EUR", "bank", "A1", null, null, null);
    try (AppendFile file = LedgerNode.earlyReceiptsIn(data).open("0")) {
      for (int slot = 0; slot < 3; slot++) {
        parts.add(Receipt.publicPartOf(new ReceiptPrinter(1).print(decision, slot)));
        starts.add(
            DiskAppendFile.HEADER_BYTES
                + file.append(PackedReceipts.pack(List.of(parts.getLast()))));
      }
    }
  }

  @Test
  void aFileStaysUntilAWatchHasCheckedAllOfItsReceipts() {
    EarlyReceipts receipts = start();
    assertThat(receipts.strays(new Check.Begin(0, 0))).isEmpty();
    receipts.checked(parts.subList(0, 2));
    assertThat(receipts.strays(SEALED)).containsExactly(parts.getLast());

    receipts = start();
    assertThat(receipts.strays(SEALED)).isEqualTo(parts);
    receipts.checked(parts);
    assertThat(receipts.strays(SEALED)).isEmpty();
    assertThat(file()).doesNotExist();
  }

  @Test
  void aFlippedBitAnywhereLosesOnlyTheRecordThatItHits() throws IOException {
    byte[] sound = Files.readAllBytes(file());
    for (int at = 0; at < sound.length; at++) {
      byte[] content = sound.clone();
      content[at] ^= (byte) (1 << (at % Byte.SIZE));
      Files.write(file(), content);

      int hit = at;
      long recordsUpToIt = starts.stream().filter(start -> start <= hit).count();
      assertThat(start().strays(SEALED))
          .as("byte %d", at)
          .isEqualTo(parts.stream().filter(part -> part.slot() != recordsUpToIt - 1).toList());
    }
  }

  private Path file() {
    return data.resolve(Ledger.EARLY_RECEIPTS).resolve("0");
  }

  private EarlyReceipts start() {
    return new EarlyReceipts(LedgerNode.earlyReceiptsIn(data), Runnable::run);
  }
}
