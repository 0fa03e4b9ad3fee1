package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.csv.SpreadsheetText;
import org.tallyway.runtime.json.Json;

/** The kinds of file that an export can be. */
enum ExportFormat {
  CSV(SpreadsheetText.BYTE_ORDER_MARK + "row,at,"),
  JSONL("{\"row\":"),
  PARQUET("PAR1");

  private final String beginning;

  ExportFormat(String beginning) {
    this.beginning = beginning;
  }

  /** A mistyped name must not cost anyone a payroll file. */
  boolean mayReplace(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return !Files.exists(file);
    }
    byte[] own = beginning.getBytes(UTF_8);
    try (InputStream in = Files.newInputStream(file)) {
      return Files.size(file) == 0 || Arrays.equals(in.readNBytes(own.length), own);
    }
  }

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
