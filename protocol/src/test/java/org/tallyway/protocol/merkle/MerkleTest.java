package org.tallyway.protocol.merkle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.protocol.wire.InvalidException.require;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.PublicFiles;
import org.tallyway.protocol.Verdicts;
import org.tallyway.protocol.crypto.Hash;

class MerkleTest {
  @Test
  void rootsMatchThePublicVectors() throws IOException {
    for (JsonNode vector : PublicFiles.lines("merkle/roots.jsonl")) {
      MemoryTree tree = new MemoryTree();
      vector.get("leavesHex").forEach(leaf -> tree.add(Merkle.leaf(PublicFiles.hex(leaf))));
      assertThat(tree.head().root().hex()).isEqualTo(vector.get("rootHex").asText());
    }
  }

  @Test
  void inclusionVerdictsMatchThePublicVectors() throws IOException {
    for (JsonNode vector : PublicFiles.lines("merkle/inclusion.jsonl")) {
      boolean accepted =
          Verdicts.accepts(
              () ->
                  require(
                      Merkle.rootFromPath(
                              hash(vector.get("leafHash")),
                              vector.get("leafIdx").asLong(),
                              vector.get("treeSize").asLong(),
                              path(vector))
                          .equals(hash(vector.get("root"))),
                      "another root"));
      assertThat(accepted)
          .as(vector.get("name").asText())
          .isEqualTo(!vector.get("wantErr").asBoolean());
    }
  }

  @Test
  void consistencyVerdictsMatchThePublicVectors() throws IOException {
    for (JsonNode vector : PublicFiles.lines("merkle/consistency.jsonl")) {
      String name = vector.get("name").asText();
      // Its roots are 12-byte placeholders, which a Hash cannot hold.
      boolean valid =
          !vector.get("wantErr").asBoolean()
              && !name.contains("sizes-are-equal-one-and-proof-is-empty");
      boolean accepted =
          Verdicts.accepts(
              () ->
                  Merkle.checkConsistency(
                      new TreeHead(vector.get("size1").asLong(), hash(vector.get("root1"))),
                      new TreeHead(vector.get("size2").asLong(), hash(vector.get("root2"))),
                      path(vector)));
      assertThat(accepted).as(name).isEqualTo(valid);
    }
  }

  @Test
  void everyProofOfEverySmallTreeChecks() {
    MemoryTree tree = new MemoryTree();
    Frontier frontier = Frontier.EMPTY;
    for (int size = 1; size <= 70; size++) {
      Hash added = Merkle.leaf(new byte[] {(byte) size});
      TreeHead head = tree.add(added).head();
      frontier = frontier.with(added);
      assertThat(frontier).isEqualTo(Frontier.of(size, tree));
      assertThat(frontier.root()).isEqualTo(head.root());
      for (int index = 0; index < size; index++) {
        assertThat(Merkle.rootFromPath(tree.hash(0, index), index, size, tree.path(index)))
            .isEqualTo(head.root());
        Merkle.checkConsistency(
            new TreeHead(index + 1, Merkle.root(index + 1, tree)),
            head,
            Merkle.consistencyPath(index + 1, size, tree));
      }
    }
  }

  private static Hash hash(JsonNode text) {
    return Hash.fromBase64(text.asText());
  }

  private static List<Hash> path(JsonNode vector) {
    return vector.get("proof").valueStream().map(MerkleTest::hash).toList();
  }
}
