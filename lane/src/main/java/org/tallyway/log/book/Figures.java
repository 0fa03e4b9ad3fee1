package org.tallyway.log.book;

import java.util.function.Function;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Amounts or sums, as a command or a disk holds them. Each is written back as it was read. */
public record Figures(Form form, Bytes bytes) implements Wire {
  /** An empty list, which has nothing to hide. */
  public static final Figures NONE = plain(out -> out.number(0));

  /** Plain figures begin with a count, which is never this large. */
  private static final long ENCRYPTED_FOLLOW = Decoder.MAX_NUMBER;

  public enum Form {
    /** As format version 4 stored them. */
    PLAIN,
    /** Each figure has a fixed width, so that no length tells of its size. */
    ENCRYPTED;

    public long read(Decoder in) {
      return this == PLAIN ? in.number() : in.i64();
    }

    public Wire of(long figure) {
      return this == PLAIN ? out -> out.number(figure) : out -> out.i64(figure);
    }
  }

  public static Figures plain(Wire content) {
    return new Figures(Form.PLAIN, Bytes.wrap(new Encoder().put(content).toArray()));
  }

  /** Plain figures have no length before them, so {@code plain} reads them to find their end. */
  public static Figures decode(Decoder in, Function<Decoder, ?> plain) {
    if (in.at(in.position()).number() == ENCRYPTED_FOLLOW) {
      var _ = in.number();
      return new Figures(Form.ENCRYPTED, in.bytes(in.remaining()));
    }
    Decoder ahead = in.at(in.position());
    var _ = plain.apply(ahead);
    return new Figures(Form.PLAIN, Bytes.wrap(in.raw(ahead.position() - in.position())));
  }

  @Override
  public void encode(Encoder out) {
    if (form == Form.PLAIN) {
      out.raw(bytes.array());
    } else {
      out.number(ENCRYPTED_FOLLOW).bytes(bytes);
    }
  }
}
