package org.tallyway.protocol.receipt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.wire.InvalidException;

class BatchFrameTest {
  private final SplittableRandom random = new SplittableRandom(45);
  private final Map<Integer, String> receipts = new TreeMap<>();
  private int headerBytes;

  private byte[] frameOf(int count, int oneIn) {
    var tree = new MemoryTree();
    List<Leaf> leaves = new ArrayList<>();
    List<KeyedBody> bodies = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      var passbook = new Passbook(Hash.random(random));
      String reason = "r".repeat(random.nextInt(300));
      bodies.add(
          passbook.encrypt(
              Decision.of("id" + i, "w", Kind.PAY, 5, "EUR", "b", "A1", reason, null, null)));
      leaves.add(
          new Leaf(
              70 + i,
              passbook.tag(),
              random.nextLong(1, 1L << 40),
              bodies.getLast().published().commitment()));
      tree.add(leaves.getLast().hash());
    }
    var header =
        new Signed<>(
            new BatchHeader(0, 0, Hash.ZERO, 70, count, tree.head().root()),
            SigningKey.generate(random).sign(new byte[1]));
    headerBytes = header.toBytes().length;
    var frame = new BatchFrame.Writer(header, count);
    receipts.clear();
    for (int i = 0; i < count; i++) {
      if (random.nextInt(oneIn) == 0) {
        frame.skipTo(i, tree);
        frame.pay(leaves.get(i), bodies.get(i));
        receipts.put(
            i,
            new Receipt(PublicPart.of(header, i, leaves.get(i).bytes(), tree), bodies.get(i))
                .format());
      }
    }
    frame.skipTo(count, tree);
    return frame.toBytes();
  }

  @Test
  void aFrameOfAnySizeGivesTheReceiptsThatAreToBePaidAndNoOthers() {
    for (int count = 1; count <= BatchHeader.MAX_COUNT; count++) {
      BatchFrame frame = BatchFrame.parse(frameOf(count, 1 << random.nextInt(7)));
      Map<Integer, String> found = new TreeMap<>();
      frame.toPay().stream().forEach(at -> found.put(at, frame.receipt(at).format()));
      assertEquals(receipts, found);
    }
  }

  @Test
  void aSparseFrameHasAFewHashesForEachSlotThatIsToBePaid() {
    byte[] frame = frameOf(BatchHeader.MAX_COUNT, 64);

    assertTrue(frame.length < headerBytes + receipts.size() * (600 + 8 * (Hash.BYTES + 1)));
  }

  @Test
  void aRequestGivesItsFramesInOrderAndHasNoMoreThanTheMost() {
    List<byte[]> frames = new ArrayList<>();
    for (int count = 1; count <= BatchFrame.MOST_IN_REQUEST; count++) {
      frames.add(frameOf(count, 4));
    }

    assertEquals(
        frames.stream().map(frame -> BatchFrame.parse(frame).header()).toList(),
        BatchFrame.parseAll(BatchFrame.join(frames)).stream().map(BatchFrame::header).toList());
    frames.add(frameOf(1, 1));
    assertThrows(InvalidException.class, () -> BatchFrame.parseAll(BatchFrame.join(frames)));
  }

  @Test
  void anyChangeToItsSlotsIsRefused() {
    byte[] frame = frameOf(9, 2);
    for (int at = headerBytes; at < frame.length; at++) {
      byte[] changed = frame.clone();
      changed[at] ^= (byte) (1 << random.nextInt(8));
      byte[] cut = Arrays.copyOf(frame, at);
      assertThrows(InvalidException.class, () -> BatchFrame.parse(changed));
      assertThrows(InvalidException.class, () -> BatchFrame.parse(cut));
    }
  }
}
