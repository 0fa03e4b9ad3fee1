package org.tallyway.log.ids;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallyway.client.payout.IdMarks;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The {@link IdMarks} of a command's irregular ids, by their rows. One thread fills it. */
public record RowMarks(SortedMap<Integer, List<IdKey>> byRow) implements Wire {
  public RowMarks() {
    this(new TreeMap<>());
  }

  public static RowMarks decode(Decoder in) {
    var marks = new RowMarks();
    for (int rows = in.number(in.remaining()); rows > 0; rows--) {
      marks.put(in.number(Integer.MAX_VALUE), in.list(in.remaining(), IdKey::decode));
    }
    return marks;
  }

  @Override
  public void encode(Encoder out) {
    out.number(byRow.size());
    byRow.forEach((row, marks) -> out.number(row).list(marks));
  }

  public void put(int row, List<IdKey> marks) {
    if (!marks.isEmpty()) {
      byRow.put(row, marks);
    }
  }

  /** Adds those of a part that begins at this row. */
  public void putAll(int firstRow, RowMarks part) {
    for (Map.Entry<Integer, List<IdKey>> each : part.byRow.entrySet()) {
      put(firstRow + each.getKey(), each.getValue());
    }
  }

  public List<IdKey> of(int row) {
    return byRow.isEmpty() ? List.of() : byRow.getOrDefault(row, List.of());
  }

  public boolean isEmpty() {
    return byRow.isEmpty();
  }
}
