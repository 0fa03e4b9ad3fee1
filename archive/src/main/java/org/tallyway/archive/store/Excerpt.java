package org.tallyway.archive.store;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.DamagedException;

/** A copy of some records of a stream, which can mend a flaw that begins at the first. */
public record Excerpt(Flaw start, List<byte[]> records) implements Wire {
  /** Earlier releases kept this much of the open window's entries in one. */
  private static final int MAX_BYTES = 16 << 20;

  /** Empty if the span is damaged already. */
  public static Optional<Excerpt> of(SegmentedFile file, long from, long to) {
    try {
      return Optional.of(new Excerpt(new Flaw(file.name(), from), file.readAll(from, to)));
    } catch (DamagedException noted) {
      return Optional.empty();
    }
  }

  public static Excerpt decode(Decoder in) {
    return new Excerpt(Flaw.decode(in), in.list(MAX_BYTES, from -> from.bytes(MAX_BYTES).array()));
  }

  @Override
  public void encode(Encoder out) {
    out.put(start).list(records, (to, record) -> to.bytes(record));
  }

  /** Puts these records in place of those that are bad. */
  public void mend(List<SegmentedFile> files) {
    start.mend(files, records);
  }
}
