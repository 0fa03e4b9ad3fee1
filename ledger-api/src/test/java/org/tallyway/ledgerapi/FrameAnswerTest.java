package org.tallyway.ledgerapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.JsonException;

class FrameAnswerTest implements FrameAnswer.Listener {
  private final List<Object> heard = new ArrayList<>();
  private final Map<Integer, String> byRow = new HashMap<>();

  private void note(BitSet rows, String word) {
    rows.stream().forEach(row -> byRow.merge(row, word, (_, _) -> "twice"));
  }

  @Override
  public void taken(BitSet rows) {
    heard.add("taken " + rows);
    note(rows, "taken");
  }

  @Override
  public void executed(BitSet rows) {
    heard.add("executed " + rows);
    note(rows, "executed");
  }

  @Override
  public void spent(BitSet rows) {
    heard.add("spent " + rows);
    note(rows, "spent");
  }

  @Override
  public void replied(BitSet rows, PaymentReply reply) {
    heard.add(Map.entry(rows.toString(), reply));
    note(rows, reply.toString());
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
  void eachRowOfAnyAnswerIsHeardOnceWithItsOwnResultWhereverTheAnswerIsCut() {
    var retry = new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, "é", 9));
    Map<PaymentReply, String> results =
        Map.of(
            new PaymentReply(new PaymentResult.Executed("r")),
            "executed",
            new PaymentReply(new PaymentResult.AlreadySpent("r")),
            "spent",
            retry,
            retry.toString());
    List<PaymentReply> replies =
        results.keySet().stream().sorted(Comparator.comparing(results::get)).toList();
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      var writer = new FrameAnswer.Writer();
      var stream = new ByteArrayOutputStream();
      Map<Integer, String> written = new HashMap<>();
      int rows =
          random.nextInt(1, 1 + (FrameAnswer.row(BatchFrame.MOST_IN_REQUEST, 0) >> seed % 12));
      for (int row : random.ints(rows, 0, rows).distinct().toArray()) {
        PaymentReply reply = replies.get(random.nextInt(replies.size()));
        writer.taken(row);
        writer.result(row, reply);
        written.put(row, results.get(reply));
        if (random.nextInt(1 + seed * seed) == 0) {
          stream.writeBytes(writer.drain().body());
        }
      }
      stream.writeBytes(writer.drain().body());
      byte[] bytes = stream.toByteArray();

      heard.clear();
      byRow.clear();
      var reader = new FrameAnswer.Reader(this);
      for (int from = 0, end; from < bytes.length; from = end) {
        end = Math.min(bytes.length, from + random.nextInt(500));
        reader.read(Arrays.copyOfRange(bytes, from, end));
      }
      assertEquals(written, byRow, "seed " + seed);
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
