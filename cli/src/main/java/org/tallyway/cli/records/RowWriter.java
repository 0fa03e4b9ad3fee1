package org.tallyway.cli.records;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.tallyway.client.records.ExportRow;

/** Writes an export in one format, to a stream that it leaves open. */
interface RowWriter {
  void write(List<ExportRow> rows) throws IOException;

  /** For a format whose rows do not depend on each other, so that several threads can make them. */
  static RowWriter ofLines(OutputStream out, Function<List<ExportRow>, byte[]> format) {
    int inPart = 512;
    return rows -> {
      List<List<ExportRow>> parts = rows.stream().gather(Gatherers.windowFixed(inPart)).toList();
      for (byte[] lines : parts.parallelStream().map(format).toList()) {
        out.write(lines);
      }
    };
  }

  /** Writes whatever follows the last row. */
  default void finish() throws IOException {}
}
