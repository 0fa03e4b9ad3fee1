package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Collectors;
import org.tallyway.client.records.ExportColumn;
import org.tallyway.client.records.ExportRow;
import org.tallyway.csv.SpreadsheetText;

/** An export for a spreadsheet, where text must stay text. */
final class CsvRows {
  private static final String LINE_END = "\r\n";

  private CsvRows() {}

  static String header(List<ExportColumn> columns) {
    return SpreadsheetText.BYTE_ORDER_MARK
        + columns.stream().map(ExportColumn::name).collect(Collectors.joining(","));
  }

  static RowWriter open(OutputStream out) throws IOException {
    out.write((header(ExportColumn.ALL) + LINE_END).getBytes(UTF_8));
    return RowWriter.ofLines(out, CsvRows::lines);
  }

  private static byte[] lines(List<ExportRow> rows) {
    var lines = new StringBuilder();
    for (ExportRow row : rows) {
      for (ExportColumn column : ExportColumn.ALL) {
        switch (column.value().apply(row)) {
          case null -> {}
          case String text ->
              lines.append('"').append(SpreadsheetText.of(text).replace("\"", "\"\"")).append('"');
          case Long number -> lines.append(number.longValue());
          case Object time -> lines.append(time);
        }
        lines.append(',');
      }
      lines.setLength(lines.length() - 1);
      lines.append(LINE_END);
    }
    return lines.toString().getBytes(UTF_8);
  }
}
