package org.tallyway.archive.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A bad record of an archive's history. Archives of one lane hold the same records at the same
 * positions, though their files may end at different ones.
 */
public record Flaw(String stream, long position) implements Wire {
  private static final int MAX_NAME_BYTES = 64;

  /** Damage is seldom shorter than a disk's sector, so the records that follow come too. */
  private static final int RUN_BYTES = 64 << 10;

  public static Flaw decode(Decoder in) {
    return new Flaw(in.text(MAX_NAME_BYTES), in.number());
  }

  /** Those that reads of these streams have met. */
  public static List<Flaw> in(List<SegmentedFile> files) {
    return files.stream()
        .flatMap(file -> file.flaws().stream().map(position -> new Flaw(file.name(), position)))
        .toList();
  }

  @Override
  public void encode(Encoder out) {
    out.text(stream).number(position);
  }

  /** The sound records that another archive's streams have from here on, which may be none. */
  public List<byte[]> recordsIn(List<SegmentedFile> files) {
    List<byte[]> records = new ArrayList<>();
    for (long at = position; at - position < RUN_BYTES; ) {
      long next = at;
      Optional<byte[]> record = fileIn(files).flatMap(file -> file.soundRecord(next));
      if (record.isEmpty()) {
        break;
      }
      records.add(record.get());
      at += SegmentedFile.span(record.get().length);
    }
    return records;
  }

  /** Takes what {@link #recordsIn} gave elsewhere. */
  public void mend(List<SegmentedFile> files, List<byte[]> records) {
    fileIn(files).ifPresent(file -> file.mend(position, records));
  }

  private Optional<SegmentedFile> fileIn(List<SegmentedFile> files) {
    return files.stream().filter(file -> file.name().equals(stream)).findFirst();
  }
}
