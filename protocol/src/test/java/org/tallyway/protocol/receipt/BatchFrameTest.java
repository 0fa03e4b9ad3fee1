package org.tallyway.protocol.receipt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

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

  private byte[] frameOf(int count) {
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
    var frame = new BatchFrame.Writer(header);
    receipts.clear();
    for (int i = 0; i < count; i++) {
      if (random.nextInt(3) == 0) {
        frame.skip(leaves.get(i).hash());
      } else {
        frame.pay(leaves.get(i), bodies.get(i));
        receipts.put(
            i,
            new Receipt(PublicPart.of(header, i, leaves.get(i).bytes(), tree), bodies.get(i))
                .format());
      }
    }
    return frame.toBytes();
  }

  @Test
  void aFrameOfAnySizeGivesTheReceiptsThatAreToBePaidAndNoOthers() {
    for (int count = 1; count <= BatchHeader.MAX_COUNT; count++) {
      BatchFrame frame = BatchFrame.parse(frameOf(count));
      Map<Integer, String> found = new TreeMap<>();
      frame.toPay().stream().forEach(at -> found.put(at, frame.receipt(at).format()));
      assertEquals(receipts, found);
    }
  }

  @Test
  void anyChangeToItsSlotsIsRefused() {
    byte[] frame = frameOf(9);
    for (int at = headerBytes; at < frame.length; at++) {
      byte[] changed = frame.clone();
      changed[at] ^= (byte) (1 << random.nextInt(8));
      byte[] cut = Arrays.copyOf(frame, at);
      assertThrows(InvalidException.class, () -> BatchFrame.parse(changed));
      assertThrows(InvalidException.class, () -> BatchFrame.parse(cut));
    }
  }
}
