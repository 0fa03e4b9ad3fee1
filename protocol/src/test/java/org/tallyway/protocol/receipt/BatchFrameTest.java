package org.tallyway.protocol.receipt;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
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

  /** A header's signature is checked later, so a changed header may be read. */
  @Test
  void aMangledRequestIsRefusedOrGivesOnlyRowsThatItsHeadersProve() {
    int refused = 0;
    for (int round = 0; round < 100; round++) {
      byte[] sound =
          BatchFrame.join(
              random.ints(random.nextInt(1, 4), 1, 40).mapToObj(rows -> frameOf(rows, 3)).toList());
      Set<Leaf> leaves = leavesIn(sound);
      for (int i = 0; i < 100; i++) {
        try {
          assertTrue(leaves.containsAll(leavesIn(mangled(sound))));
        } catch (InvalidException expected) {
          refused++;
        }
      }
    }

    assertTrue(refused > 5000 && refused < 10_000, refused + " were refused");
  }

  private static Set<Leaf> leavesIn(byte[] request) {
    return BatchFrame.parseAll(request).stream()
        .flatMap(frame -> frame.toPay().stream().mapToObj(frame::leaf))
        .collect(Collectors.toSet());
  }

  /** Puts up to eight other bytes in place of a few. */
  private byte[] mangled(byte[] sound) {
    int at = random.nextInt(random.nextBoolean() ? sound.length : headerBytes);
    int end = Math.min(sound.length, at + random.nextInt(1, 9));
    byte[] instead = new byte[random.nextBoolean() ? end - at : random.nextInt(9)];
    if (random.nextBoolean()) {
      random.nextBytes(instead);
    } else {
      Arrays.fill(instead, (byte) -1);
    }
    return ByteBuffer.allocate(sound.length - (end - at) + instead.length)
        .put(sound, 0, at)
        .put(instead)
        .put(sound, end, sound.length - end)
        .array();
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
