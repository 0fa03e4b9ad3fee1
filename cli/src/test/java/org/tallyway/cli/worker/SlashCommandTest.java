package org.tallyway.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import picocli.CommandLine;

class SlashCommandTest {
  private static final Path RELEASED = Path.of("../web/test/released");

  @Test
  void aFalseStatementIsPassedOverAndTheFilesAfterItAreRead(@TempDir Path directory)
      throws IOException {
    Path sound = RELEASED.resolve("statement.json");
    var statement = (ObjectNode) new ObjectMapper().readTree(sound.toFile());
    Status status = SavedJson.decode(statement, "certificate", Certificate::decode).status();
    statement.put("tag", Hash.ZERO.base64());
    Path forged = Files.writeString(directory.resolve("forged.json"), statement.toString());
    Path last = Files.writeString(directory.resolve("last.json"), "{\"receipt\": \"none\"}");
    var slash = new SlashCommand();
    var said = new StringWriter();
    new CommandLine(slash)
        .setErr(new PrintWriter(said))
        .parseArgs(
            "--trust=" + RELEASED.resolve("trust.json"),
            forged.toString(),
            sound.toString(),
            last.toString());

    slash.read(status);

    assertThat(said.toString().lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("forged.json: the statement does not verify"),
            line -> assertThat(line).contains("last.json"));
  }
}
