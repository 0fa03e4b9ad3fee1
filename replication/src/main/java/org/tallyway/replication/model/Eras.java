package org.tallyway.replication.model;

import java.util.List;
import java.util.OptionalInt;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Which leaders wrote a log. A group that starts again from old disks uses its terms and indexes a
 * second time, so each leader also draws a random name for its era. Two logs with the same era at
 * an index are the same up to there.
 *
 * @param knownFrom the eras before this index are forgotten
 * @param eras oldest first. Whatever is known and comes before them is {@link #UNNAMED}.
 */
public record Eras(long knownFrom, List<Era> eras) implements Wire {
  /** The era of all that was written by release 0.2.0 or earlier, or by a board. */
  public static final int UNNAMED = 0;

  public static final Eras NONE = new Eras(0, List.of());

  private static final int MAX_COUNT = 512;

  /** The most that {@link #encode} takes. */
  public static final int MAX_BYTES = (MAX_COUNT + 1) * (Long.BYTES + Integer.BYTES);

  /** One leader's entries, from index {@code first} on. */
  public record Era(long first, int name) {}

  /** Keeps the newest, if there are too many. */
  public Eras {
    if (eras.size() > MAX_COUNT) {
      eras = eras.subList(eras.size() - MAX_COUNT, eras.size());
      knownFrom = eras.getFirst().first();
    }
    eras = List.copyOf(eras);
  }

  /** The era of an index that the log reaches, unless it is forgotten. */
  public OptionalInt at(long index) {
    for (Era era : eras.reversed()) {
      if (era.first() <= index) {
        return OptionalInt.of(era.name());
      }
    }
    return index < knownFrom ? OptionalInt.empty() : OptionalInt.of(UNNAMED);
  }

  /** Whether the log is known to have had names from its first entry on. */
  public boolean namesAll() {
    return at(1).orElse(UNNAMED) != UNNAMED;
  }

  /** Whether two logs that both reach an index are known to hold different entries there. */
  public boolean differsFrom(Eras other, long index) {
    return at(index).isPresent() && other.at(index).isPresent() && !agreesWith(other, index);
  }

  /** Whether two logs that both reach an index are known to be in one era there. */
  public boolean agreesWith(Eras other, long index) {
    return at(index).isPresent() && at(index).equals(other.at(index));
  }

  @Override
  public void encode(Encoder out) {
    out.number(knownFrom).list(eras, (to, era) -> to.number(era.first()).i32(era.name()));
  }

  public static Eras decode(Decoder in) {
    return new Eras(in.number(), in.list(MAX_COUNT, from -> new Era(from.number(), from.i32())));
  }
}
