package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blue.strategic.parquet.ParquetReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.ExportRow;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

class ExportFormatTest {
  @Test
  void aLongExportToParquetHasEveryRowInSeveralGroups(@TempDir Path folder) throws IOException {
    Path file = longExport(folder, 1000);

    assertThat(Files.mismatch(file, longExport(folder, 48))).as("whatever its pages").isEqualTo(-1);
    assertThat(ParquetReader.readMetadata(file.toFile()).getBlocks())
        .hasSize(2)
        .matches(
            groups -> groups.stream().mapToLong(group -> group.getRowCount()).sum() == 150_000);
  }

  @Test
  void textStaysTextInASpreadsheet() throws IOException {
    var out = new ByteArrayOutputStream();
    ExportFormat.CSV.open(out).write(List.of(row("=A1&\"x\",\n2")));

    assertThat(out.toString(UTF_8))
        .contains(",\"'=A1&\"\"x\"\",\n2\",", ",\"'007\",", ",\"'dec-17\",");
  }

  @Test
  void theAmountsOfAPayoutsRowsAddUpToItsAmount() throws IOException {
    ExportRow logged = row("a");
    var change =
        new ExportRow(0, "TW", logged.logged(), true, logged.after(), DatedOutcome.loggedAt(2));
    var out = new ByteArrayOutputStream();
    ExportFormat.JSONL.open(out).write(List.of(logged, change, change));

    List<JsonValue> rows =
        out.toString(UTF_8).lines().map(line -> Json.parse(line.getBytes(UTF_8))).toList();
    assertThat(rows)
        .filteredOn(row -> row.has("amount_minor"))
        .singleElement()
        .matches(row -> row.number("amount_minor") == 1);
    assertThat(rows.subList(1, 3)).allMatch(row -> row.number("change_of_minor") == 1);
  }

  @Test
  void anExportOfTheReleaseBeforeIsReplaced(@TempDir Path folder) throws IOException {
    var out = new ByteArrayOutputStream();
    ExportFormat.CSV.open(out).finish();
    String older = out.toString(UTF_8).replace(",slot,change_of_minor", ",slot");

    assertThat(older).endsWith(",lane,slot\r\n");
    assertThat(ExportFormat.CSV.mayReplace(Files.writeString(folder.resolve("old"), older)))
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void onlyAnEarlierExportIsReplaced(ExportFormat format, @TempDir Path folder) throws IOException {
    try (OutputStream out = Files.newOutputStream(folder.resolve("export"))) {
      RowWriter writer = format.open(out);
      writer.write(List.of(row("a")));
      writer.finish();
    }

    assertThat(format.mayReplace(folder.resolve("export"))).isTrue();
    assertThat(format.mayReplace(Files.writeString(folder.resolve("payroll"), "id,worker\n")))
        .isFalse();
    String otherColumns =
        Files.readString(folder.resolve("export"), ISO_8859_1)
            .replace("outcome_at_ms", "hours_on_duty");
    assertThat(
            format.mayReplace(Files.writeString(folder.resolve("alike"), otherColumns, ISO_8859_1)))
        .isFalse();
  }

  private static Path longExport(Path folder, int inPage) throws IOException {
    var dice = new Random(1);
    Path file = folder.resolve(inPage + ".parquet");
    try (OutputStream out = Files.newOutputStream(file)) {
      RowWriter writer = ExportFormat.of(file).open(out);
      byte[] noise = new byte[380];
      for (int written = 0; written < 150_000; written += inPage) {
        writer.write(
            Stream.generate(
                    () -> {
                      dice.nextBytes(noise);
                      return row(Bytes.wrap(noise).base64());
                    })
                .limit(inPage)
                .toList());
      }
      writer.finish();
    }
    return file;
  }

  private static ExportRow row(String reason) {
    var decision =
        Decision.of("dec-17", "w", Kind.PAY, 1, "EUR", "bank-0", "007", reason, null, null);
    return new ExportRow(
        0,
        "TW",
        new LoggedDecision(0, decision, "", "", 1),
        false,
        DatedOutcome.NONE,
        DatedOutcome.loggedAt(1));
  }
}
