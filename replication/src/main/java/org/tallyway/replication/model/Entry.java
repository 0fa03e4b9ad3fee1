package org.tallyway.replication.model;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** One place in the group's log. */
public record Entry(long index, int term, Payload payload) implements Wire {
  private static final int MAX_HEADER_BYTES = 20;
  private static final int COMMAND = 1;
  private static final int NEW_TERM = 2;
  private static final int JOIN = 3;
  private static final int RECONFIGURE = 4;
  private static final int NEW_ERA = 5;
  private static final int COMPARE = 6;

  /** The most that {@link #encode} takes. */
  public int bytes() {
    return MAX_HEADER_BYTES
        + switch (payload) {
          case Payload.Command(byte[] bytes) -> bytes.length;
          case Payload.Compare _ -> 0;
          default -> Members.MAX_BYTES;
        };
  }

  public static int totalBytes(List<Entry> entries) {
    int total = 0;
    for (Entry entry : entries) {
      total += entry.bytes();
    }
    return total;
  }

  @Override
  public void encode(Encoder out) {
    out.number(index).i32(term);
    switch (payload) {
      case Payload.Command(byte[] bytes) -> out.u8(COMMAND).bytes(bytes);
      case Payload.NewTerm(int era) when era == Eras.UNNAMED -> out.u8(NEW_TERM);
      case Payload.NewTerm(int era) -> out.u8(NEW_ERA).i32(era);
      case Payload.Join(String node, long boot) -> out.u8(JOIN).text(node).i64(boot);
      case Payload.Compare _ -> out.u8(COMPARE);
      case Payload.Reconfigure(Members members) -> out.u8(RECONFIGURE).put(members);
    }
  }

  public static Entry decode(Decoder in) {
    return new Entry(in.number(), in.i32(), decodePayload(in));
  }

  private static Payload decodePayload(Decoder in) {
    return switch (in.u8()) {
      case COMMAND -> new Payload.Command(in.raw(in.number(Integer.MAX_VALUE)));
      case NEW_TERM -> new Payload.NewTerm();
      case NEW_ERA -> new Payload.NewTerm(in.i32());
      case JOIN -> new Payload.Join(Members.decodeName(in), in.i64());
      case COMPARE -> new Payload.Compare();
      case RECONFIGURE -> new Payload.Reconfigure(Members.decode(in));
      default -> throw new InvalidException("a kind of entry is unknown");
    };
  }
}
