package org.tallyway.ledgerapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.JsonException;

class FrameAnswerTest implements FrameAnswer.Listener {
  private final List<Object> heard = new ArrayList<>();

  @Override
  public void taken(BitSet rows) {
    heard.add("taken " + rows);
  }

  @Override
  public void executed(BitSet rows) {
    heard.add("executed " + rows);
  }

  @Override
  public void spent(BitSet rows) {
    heard.add("spent " + rows);
  }

  @Override
  public void replied(BitSet rows, PaymentReply reply) {
    heard.add(Map.entry(rows.toString(), reply));
  }

  @Override
  public void crowded() {
    heard.add("crowded");
  }

  @Override
  public void room(String bank, int rows) {
    heard.add(bank + " has room for " + rows);
  }

  @Test
  void anAnswerReadsTheSameInPiecesOfAnySize() {
    var writer = new FrameAnswer.Writer();
    List.of(0, 1, 2, 7, 255).forEach(writer::taken);
    writer.executed(255);
    writer.crowded();
    writer.room("b", 70_000);
    writer.result(200, new PaymentReply(new PaymentResult.InDoubt("r"), OptionalLong.of(7), true));
    writer.result(300, new PaymentReply(new PaymentResult.InDoubt("s"), OptionalLong.of(8), true));
    writer.result(0, new PaymentReply(new PaymentResult.Executed("r")));
    writer.result(FrameAnswer.row(63, 255), new PaymentReply(new PaymentResult.AlreadySpent("r")));
    byte[] bytes = writer.drain().body();

    for (int size = 1; size <= bytes.length; size++) {
      heard.clear();
      var reader = new FrameAnswer.Reader(this);
      for (int from = 0; from < bytes.length; from += size) {
        reader.read(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + size)));
      }
      assertEquals(
          List.of(
              "crowded",
              "b has room for 70000",
              "taken {1, 2, 7}",
              "executed {0, 255}",
              "spent {16383}",
              Map.entry(
                  "{200, 300}",
                  new PaymentReply(new PaymentResult.InDoubt(""), OptionalLong.empty(), true))),
          heard);
    }
  }

  @Test
  void aChangedAnswerIsReadOrRefused() {
    var random = new SplittableRandom(67);
    var writer = new FrameAnswer.Writer();
    random.ints(40, 0, FrameAnswer.row(3, 0)).forEach(writer::taken);
    writer.room("bank", 5);
    writer.result(1, new PaymentReply(new PaymentResult.InDoubt("r")));
    byte[] sound = writer.drain().body();
    int refused = 0;

    for (int i = 0; i < 5000; i++) {
      byte[] changed = sound.clone();
      random.ints(2, 0, changed.length).forEach(at -> changed[at] = (byte) random.nextInt());
      heard.clear();
      try {
        new FrameAnswer.Reader(this).read(changed);
      } catch (InvalidException | JsonException expected) {
        refused++;
      }
    }

    assertTrue(refused > 500 && refused < 5000, refused + " were refused");
  }

  @Test
  void aProxysPageIsNoAnswer() {
    assertThrows(
        InvalidException.class, () -> new FrameAnswer.Reader(this).read("<html>".getBytes(UTF_8)));
  }
}
