package org.tallyway.cli.records;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.runtime.json.Json;

/** The kinds of file that an export can be. */
enum ExportFormat {
  CSV,
  JSONL,
  PARQUET;

  static ExportFormat of(Path file) {
    return Stream.of(values())
        .filter(format -> file.toString().toUpperCase(Locale.ROOT).endsWith("." + format.name()))
        .findFirst()
        .orElseThrow(
            () ->
                new Failure(
                    Exit.USAGE,
                    "the name " + file + " does not give a format",
                    "End it with .csv, .jsonl or .parquet."));
  }

  RowWriter open(OutputStream out) throws IOException {
    return switch (this) {
      case CSV -> CsvRows.open(out);
      case JSONL ->
          RowWriter.ofLines(
              out,
              rows -> Json.lines(rows.stream().<Json.Fields>map(row -> row::writeFields).toList()));
      case PARQUET -> new ParquetRows(out);
    };
  }
}
