package org.tallyway.ledgerapi;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;

/**
 * A gateway's answer to a request of {@link BatchFrame}s: a stream of short records, which give one
 * result for each row that was to be paid. A record is a kind, a length and a body. Most name some
 * {@linkplain #row rows}, as runs.
 */
public final class FrameAnswer {
  /** Where the log posts frames. Their priority is in the usual header. */
  public static final String PATH = "/v1/payments/batch";

  public static final String FRAME_TYPE = "application/vnd.tallyway.batch";

  private static final int MAX_ROWS = BatchFrame.MOST_IN_REQUEST * BatchHeader.MAX_COUNT;
  private static final int MAX_RECORD_BYTES = 1 << 17;
  private static final int HEAD_BYTES = 1 + Integer.BYTES;

  private enum Kind {
    TAKEN,
    EXECUTED,
    SPENT,
    REPLIED,
    CROWDED,
    ROOM
  }

  private FrameAnswer() {}

  /** The number by which an answer knows a position in the request's {@code frame}th frame. */
  public static int row(int frame, int position) {
    return frame * BatchHeader.MAX_COUNT + position;
  }

  /** Hears each record of an answer. The sets are its own to keep. */
  public interface Listener {
    /** They now only wait for their banks, or for another attempt. */
    void taken(BitSet rows);

    /** Their banks accepted them because of this request. */
    void executed(BitSet rows);

    /** Their banks accepted them because of an earlier one. */
    void spent(BitSet rows);

    void replied(BitSet rows, PaymentReply reply);

    /** A cash-out found no room in this gateway's share of its bank, so others should get some. */
    void crowded();

    /** How many more bulk payments to this bank the gateway wants now. */
    void room(String bank, int rows);
  }

  /** Gathers news until it is sent. A row that has its result by then is not also called taken. */
  public static final class Writer {
    private static final int USUAL_BYTES = 32;

    private final BitSet taken = new BitSet();
    private final BitSet executed = new BitSet();
    private final BitSet spent = new BitSet();
    private final Map<PaymentReply, BitSet> replied = new LinkedHashMap<>();
    private Encoder out = new Encoder(USUAL_BYTES);

    public void taken(int row) {
      taken.set(row);
    }

    public void executed(int row) {
      taken.clear(row);
      executed.set(row);
    }

    /** References and attempts are left out. The log needs neither, and so rows share a record. */
    public void result(int row, PaymentReply reply) {
      BitSet its =
          switch (reply.result()) {
            case PaymentResult.Executed done ->
                done.recorded() ? rowsOf(new PaymentResult.Executed("", true), reply) : executed;
            case PaymentResult.AlreadySpent done ->
                done.recorded() ? rowsOf(new PaymentResult.AlreadySpent("", true), reply) : spent;
            case PaymentResult.InDoubt _ -> rowsOf(new PaymentResult.InDoubt(""), reply);
            case PaymentResult other -> rowsOf(other, reply);
          };
      taken.clear(row);
      its.set(row);
    }

    private BitSet rowsOf(PaymentResult result, PaymentReply reply) {
      return replied.computeIfAbsent(
          new PaymentReply(result, OptionalLong.empty(), reply.atBank(), reply.bankCode()),
          _ -> new BitSet());
    }

    public void crowded() {
      write(Kind.CROWDED, new Encoder(0));
    }

    public void room(String bank, int rows) {
      write(Kind.ROOM, new Encoder(USUAL_BYTES).text(bank).number(rows));
    }

    /** The news since the last call, as the next part of the answer. */
    public Response drain() {
      writeIfAny(Kind.TAKEN, taken);
      writeIfAny(Kind.EXECUTED, executed);
      writeIfAny(Kind.SPENT, spent);
      replied.forEach(
          (reply, rows) ->
              write(
                  Kind.REPLIED,
                  runs(new Encoder().bytes(Json.write(reply, PaymentReply::write)), rows)));
      replied.clear();
      byte[] records = out.toArray();
      out = new Encoder(USUAL_BYTES);
      return new Response(200, Map.of("content-type", Response.RECORDS_TYPE), records);
    }

    private void writeIfAny(Kind kind, BitSet rows) {
      if (!rows.isEmpty()) {
        write(kind, runs(new Encoder(USUAL_BYTES), rows));
        rows.clear();
      }
    }

    private void write(Kind kind, Encoder body) {
      out.choice(kind).i32(body.size()).raw(body);
    }

    /** Each run is its distance from the last one's end, and its length. */
    private static Encoder runs(Encoder body, BitSet rows) {
      int end = 0;
      for (int first = rows.nextSetBit(0); first >= 0; first = rows.nextSetBit(end)) {
        body.number(first - (long) end);
        end = rows.nextClearBit(first);
        body.number(end - (long) first);
      }
      return body;
    }
  }

  /** Reads an answer in pieces, which may end anywhere. */
  public static final class Reader {
    private static final byte[] NOTHING = {};
    private static final Kind[] KINDS = Kind.values();

    private final Listener listener;
    private byte[] halfRecord = NOTHING;

    public Reader(Listener listener) {
      this.listener = listener;
    }

    /** Throws an {@code InvalidException} or a {@code JsonException} at what is no record. */
    public void read(byte[] piece) {
      byte[] bytes =
          halfRecord.length == 0 ? piece : new Encoder().raw(halfRecord).raw(piece).toArray();
      int at = 0;
      while (bytes.length - at >= HEAD_BYTES) {
        var head = new Decoder(bytes, at, HEAD_BYTES);
        Kind kind = head.choice(KINDS);
        int length = head.i32();
        require(length >= 0 && length <= MAX_RECORD_BYTES, "a record is too long");
        if (bytes.length - at - HEAD_BYTES < length) {
          break;
        }
        readRecord(kind, new Decoder(bytes, at + HEAD_BYTES, length));
        at += HEAD_BYTES + length;
      }
      halfRecord = at == bytes.length ? NOTHING : Arrays.copyOfRange(bytes, at, bytes.length);
    }

    private void readRecord(Kind kind, Decoder in) {
      switch (kind) {
        case TAKEN -> listener.taken(rows(in));
        case EXECUTED -> listener.executed(rows(in));
        case SPENT -> listener.spent(rows(in));
        case REPLIED -> {
          PaymentReply reply = PaymentReply.read(Json.parse(in.bytes(MAX_RECORD_BYTES).array()));
          listener.replied(rows(in), reply);
        }
        case CROWDED -> listener.crowded();
        case ROOM -> listener.room(in.text(Genesis.MAX_NAME_BYTES), in.number(Integer.MAX_VALUE));
      }
    }

    private static BitSet rows(Decoder in) {
      var rows = new BitSet();
      for (int end = 0; in.remaining() > 0; ) {
        int first = end + in.number(MAX_ROWS - end);
        end = first + in.number(MAX_ROWS - first);
        rows.set(first, end);
      }
      return rows;
    }
  }
}
