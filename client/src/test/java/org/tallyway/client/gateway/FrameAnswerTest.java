package org.tallyway.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.JsonValue;

class FrameAnswerTest implements FrameAnswer.Listener {
  private final List<Object> heard = new ArrayList<>();

  @Override
  public void executed(int position) {
    heard.add(position);
  }

  @Override
  public void other(int position, JsonValue reply) {
    heard.add(Map.entry(position, PaymentReply.read(reply)));
  }

  @Override
  public void taken() {
    heard.add("taken");
  }

  @Override
  public void crowded() {
    heard.add("crowded");
  }

  @Test
  void anAnswerReadsTheSameInPiecesOfAnySize() {
    var doubt = new PaymentReply(new PaymentResult.InDoubt("r"), OptionalLong.of(7));
    var writer = new FrameAnswer.Writer();
    writer.executed(255);
    writer.crowded();
    writer.result(200, doubt);
    writer.taken();
    writer.result(0, new PaymentReply(new PaymentResult.Executed("r")));
    byte[] bytes = writer.drain().body();
    for (int size = 1; size <= bytes.length; size++) {
      heard.clear();
      var reader = new FrameAnswer.Reader(this);
      for (int from = 0; from < bytes.length; from += size) {
        reader.read(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + size)));
      }
      assertEquals(List.of(255, "crowded", Map.entry(200, doubt), "taken", 0), heard);
    }
  }

  @Test
  void aProxysPageIsNoAnswer() {
    assertThrows(
        InvalidException.class, () -> new FrameAnswer.Reader(this).read(new byte[] {'<', 'h'}));
  }
}
