package org.tallyway.cli.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DraftTest {
  @Test
  void aStatementReplacesOnlyAnotherStatement(@TempDir Path folder) throws IOException {
    Path table = Files.writeString(folder.resolve("a.csv"), "\"sealed_at\",\"kind\",\"amount\"");
    Path saved =
        Files.writeString(
            folder.resolve("a.json"),
            "{\"version\":4,\"deployment\":\"" + "a".repeat(64) + "\",\"tag\":");

    Draft.replacingOnly(StatementCommand.CSV_BEGINNING, table).close();
    Draft.replacingOnly(StatementCommand.SAVED_BEGINNING, saved).close();
    assertThatThrownBy(() -> Draft.replacingOnly(StatementCommand.CSV_BEGINNING, saved))
        .hasMessageContaining("another kind");
    assertThatThrownBy(() -> Draft.replacingOnly(StatementCommand.SAVED_BEGINNING, table))
        .hasMessageContaining("another kind");
  }
}
