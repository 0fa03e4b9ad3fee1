package org.tallyway.protocol.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.Model;
import org.tallyway.protocol.Verdicts;
import org.tallyway.protocol.wire.InvalidException;

class ReceiptFrameTest {
  private final Model model = Model.honest(1);

  @Test
  void anyChoiceOfReceiptsInAnyOrderComesBackAsItWas() {
    List<String> all =
        IntStream.of(1, 2, 7, 100, 256).boxed().flatMap(size -> issue(size).stream()).toList();
    var random = new Random(1);
    for (int round = 0; round < 50; round++) {
      int oneIn = 1 + round % 5;
      List<String> some =
          new ArrayList<>(all.stream().filter(_ -> random.nextInt(oneIn) == 0).toList());
      if (round % 2 == 1) {
        Collections.shuffle(some, random);
      }
      some.add(some.getLast());

      assertThat(unpack(ReceiptFrame.pack(some))).isEqualTo(some);
    }
  }

  @Test
  void aWholeBatchTakesUnderTwoFifthsOfItsText() {
    List<String> batch = issue(100);

    assertThat(ReceiptFrame.pack(batch).length).isLessThan(String.join("", batch).length() * 2 / 5);
  }

  @Test
  void noChangedByteGivesAnotherPayableReceipt() {
    Verdicts.assertEveryByteCounts(
        ReceiptFrame.pack(issue(3)),
        frame -> {
          for (Receipt receipt : ReceiptFrame.unpack(frame, 3)) {
            model.checkSigned(receipt.publicPart(), model.genesis);
            var _ = receipt.open();
          }
        });
  }

  @Test
  void whatIsNoReceiptIsNotPacked() {
    String sound = issue(1).getFirst();
    for (String text : List.of("", "tw1..", "tw1.AQ.AQ", Receipt.withoutPrivatePart(sound))) {
      assertThatThrownBy(() -> ReceiptFrame.pack(List.of(sound, text)))
          .isInstanceOf(InvalidException.class);
    }
  }

  private List<String> issue(int size) {
    return model
        .lane(0)
        .issue(IntStream.range(0, size).mapToObj(i -> model.decision("A" + i)).toList())
        .stream()
        .map(Receipt::format)
        .toList();
  }

  private static List<String> unpack(byte[] frame) {
    return ReceiptFrame.unpack(frame, 1000).stream().map(Receipt::format).toList();
  }
}
