package org.tallyway.cli.records;

import java.io.IOException;
import java.util.List;
import org.tallyway.client.records.ExportRow;

/** Writes an export in one format, to a stream that it leaves open. */
interface RowWriter {
  void write(List<ExportRow> rows) throws IOException;

  /** Writes whatever follows the last row. */
  default void finish() throws IOException {}
}
