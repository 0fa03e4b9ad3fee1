package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Collectors;
import org.tallyway.client.records.ExportColumn;
import org.tallyway.client.records.ExportRow;
import org.tallyway.csv.SpreadsheetText;

/** Writes an export for a spreadsheet, where text must stay text. */
final class CsvRows implements RowWriter {
  private static final String LINE_END = "\r\n";

  private final OutputStream out;

  CsvRows(OutputStream out) throws IOException {
    this.out = new BufferedOutputStream(out, 1 << 16);
    String header =
        ExportColumn.ALL.stream().map(ExportColumn::name).collect(Collectors.joining(","));
    this.out.write((SpreadsheetText.BYTE_ORDER_MARK + header + LINE_END).getBytes(UTF_8));
  }

  @Override
  public void write(List<ExportRow> rows) throws IOException {
    for (ExportRow row : rows) {
      var line = new StringBuilder(512);
      for (ExportColumn column : ExportColumn.ALL) {
        switch (column.value().apply(row)) {
          case null -> {}
          case String text ->
              line.append('"').append(SpreadsheetText.of(text).replace("\"", "\"\"")).append('"');
          case Long number -> line.append(number.longValue());
          case Object time -> line.append(time);
        }
        line.append(',');
      }
      line.setLength(line.length() - 1);
      out.write(line.append(LINE_END).toString().getBytes(UTF_8));
    }
  }

  @Override
  public void finish() throws IOException {
    out.flush();
  }
}
