package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.records.ExportColumn;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** The kinds of file that an export can be. */
enum ExportFormat {
  CSV,
  JSONL,
  PARQUET;

  /** More than a row takes, even with every character escaped. */
  private static final int LONGEST_LINE_BYTES = 16 << 10;

  private static final List<List<ExportColumn>> LAYOUTS =
      List.of(ExportColumn.ALL, ExportColumn.FIRST);

  /** A mistyped name must not cost anyone a payroll file. */
  boolean mayReplace(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return !Files.exists(file);
    }
    return Files.size(file) == 0
        || switch (this) {
          case CSV -> LAYOUTS.stream().map(CsvRows::header).anyMatch(firstLine(file)::equals);
          case JSONL -> isRow(firstLine(file));
          case PARQUET ->
              LAYOUTS.stream().anyMatch(columns -> ParquetRows.hasSchema(file, columns));
        };
  }

  private static String firstLine(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(LONGEST_LINE_BYTES), UTF_8).lines().findFirst().orElse("");
    }
  }

  /** A row leaves out its empty columns, but never these. */
  private static boolean isRow(String line) {
    try {
      JsonValue row =
          Json.parse(line.getBytes(UTF_8))
              .only(ExportColumn.ALL.stream().map(ExportColumn::name).collect(Collectors.toSet()));
      return line.startsWith("{\"row\":")
          && Stream.of("at", "logged_at_ms", "outcome_at_ms", "lane", "slot").allMatch(row::has);
    } catch (JsonException another) {
      return false;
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
