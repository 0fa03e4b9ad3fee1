package org.tallyway.protocol;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/**
 * The public test vectors that sit beside the repository. A test that reads one skips without it.
 */
public final class PublicFiles {
  private PublicFiles() {}

  public static Path path(String name) {
    Path path = Path.of(System.getProperty("tallyway.root"), "..", "shared", "vectors", name);
    assumeTrue(Files.exists(path), "the public vectors are not here");
    return path;
  }

  public static List<JsonNode> lines(String name) throws IOException {
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(path(name).toFile())
        .readAll();
  }

  public static byte[] hex(JsonNode text) {
    return HexFormat.of().parseHex(text.asText());
  }
}
