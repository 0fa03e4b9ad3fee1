package org.tallyway.client.gateway;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Arrays;
import java.util.Map;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * A gateway's answer to a {@link BatchFrame}: a stream of short records, with one result for each
 * slot that was to be paid. A record is a kind, and for a result then the slot's position.
 */
public final class FrameAnswer {
  /** Where the log posts a frame. Its priority is in the usual header. */
  public static final String PATH = "/v1/payments/batch";

  public static final String FRAME_TYPE = "application/vnd.tallyway.batch";

  private static final int EXECUTED = 0;
  private static final int OTHER = 1;
  private static final int TAKEN = 2;
  private static final int CROWDED = 3;
  private static final int MAX_REPLY_BYTES = 1 << 16;

  private FrameAnswer() {}

  /** Hears each record of an answer. */
  public interface Listener {
    void executed(int position);

    /** Any other result, as {@link PaymentReply#write} wrote it. */
    void other(int position, JsonValue reply);

    void taken();

    void crowded();
  }

  /** Gathers records until they are sent. */
  public static final class Writer {
    private static final int USUAL_BYTES = 16;

    private Encoder out = new Encoder(USUAL_BYTES);

    /** The bank accepted the payment because of this frame. */
    public void executed(int position) {
      out.u8(EXECUTED).u8(position);
    }

    public void result(int position, PaymentReply reply) {
      if (reply.result() instanceof PaymentResult.Executed done && !done.recorded()) {
        executed(position);
      } else {
        byte[] json = Json.object(reply::writeFields);
        out.u8(OTHER).u8(position).i32(json.length).raw(json);
      }
    }

    /** The frame's payments now only wait for their banks. */
    public void taken() {
      out.u8(TAKEN);
    }

    /** A payment found no room in this gateway's share of its bank, so others should get frames. */
    public void crowded() {
      out.u8(CROWDED);
    }

    public boolean isEmpty() {
      return out.size() == 0;
    }

    /** The records since the last call, as the next part of the answer. */
    public Response drain() {
      byte[] records = out.toArray();
      out = new Encoder(USUAL_BYTES);
      return new Response(200, Map.of("content-type", Response.RECORDS_TYPE), records);
    }
  }

  /** Reads an answer in pieces, which may end anywhere. */
  public static final class Reader {
    private static final byte[] NOTHING = {};

    private final Listener listener;
    private byte[] halfRecord = NOTHING;

    public Reader(Listener listener) {
      this.listener = listener;
    }

    /** Throws an {@code InvalidException} or a {@code JsonException} at what is no record. */
    public void read(byte[] piece) {
      byte[] bytes =
          halfRecord.length == 0 ? piece : new Encoder().raw(halfRecord).raw(piece).toArray();
      var in = new Decoder(bytes);
      int unread = bytes.length;
      while (unread > 0 && readRecord(in)) {
        unread = in.remaining();
      }
      halfRecord =
          unread == 0 ? NOTHING : Arrays.copyOfRange(bytes, bytes.length - unread, bytes.length);
    }

    /** Returns false if the record is not whole yet. */
    private boolean readRecord(Decoder in) {
      switch (in.u8()) {
        case EXECUTED -> {
          if (in.remaining() == 0) {
            return false;
          }
          listener.executed(in.u8());
        }
        case OTHER -> {
          if (in.remaining() < 1 + Integer.BYTES) {
            return false;
          }
          int position = in.u8();
          int length = in.i32();
          require(length >= 0 && length <= MAX_REPLY_BYTES, "a result is too long");
          if (in.remaining() < length) {
            return false;
          }
          listener.other(position, Json.parse(in.raw(length)));
        }
        case TAKEN -> listener.taken();
        case CROWDED -> listener.crowded();
        default -> throw new InvalidException("a record's kind is unknown");
      }
      return true;
    }
  }
}
