package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.ledger.early.EarlyReceipts;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.testkit.ReceiptPrinter;
import org.tallyway.testkit.SimulatedClock;

class LedgerNodeTest {
  @Test
  void aFlippedBitInTheHeaderOfAnEarlyFileLosesNoReceipt(@TempDir Path data) throws IOException {
    var decision = new Decision("id", "worker", Kind.PAY, 1, "EUR", "bank", "A1", null, null, null);
    PublicPart part = Receipt.publicPartOf(new ReceiptPrinter(1).print(decision, 7));
    try (AppendFile file = LedgerNode.earlyReceiptsIn(data).open("0")) {
      file.append(PackedReceipts.pack(List.of(part)));
    }
    Path file = data.resolve(Ledger.EARLY_RECEIPTS).resolve("0");
    byte[] content = Files.readAllBytes(file);
    content[0] ^= 1;
    Files.write(file, content);

    Loop loop = new SimulatedClock().newLoop();
    var receipts = new EarlyReceipts(loop, LedgerNode.earlyReceiptsIn(data), loop);
    assertThat(receipts.strays(new Check.Begin(0, 1))).containsExactly(part);
  }
}
