package org.tallyway.protocol.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.Model;
import org.tallyway.protocol.PublicFiles;
import org.tallyway.protocol.Verdicts;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

class CertificateTest {
  private final Model model = Model.honest(1);

  @Test
  void aCertificateIsRefusedWithAnyByteChanged() {
    Verdicts.assertEveryByteCounts(
        model.certificate().toBytes(),
        bytes -> Decoder.parse(bytes, Certificate::decode).verify(model.genesis));
  }

  @Test
  void fourDistinctPartiesOfThisBoardAreNeeded() {
    Status status = model.status();
    assertThatThrownBy(
            () -> new Certificate(status, model.signatures(status, 0, 1, 2)).verify(model.genesis))
        .hasMessageContaining("fewer than 4");
    assertThatThrownBy(
            () ->
                new Certificate(status, model.signatures(status, 0, 1, 2, 2)).verify(model.genesis))
        .hasMessageContaining("repeated");
    assertThatThrownBy(() -> model.certificate().verify(new Model(2).genesis))
        .hasMessageContaining("not from this deployment");
  }

  @Test
  void twoCertificatesForOneHeightNameWhoSignedBoth() {
    Certificate first = model.certificate();
    assertThat(new Fork(first, first).isProved(model.genesis)).isFalse();
    model.timeMs++;
    var fork =
        new Fork(
            first, new Certificate(model.status(), model.signatures(model.status(), 1, 3, 4, 5)));
    assertThat(fork.isProved(model.genesis)).isTrue();
    assertThat(fork.doubleSigners()).containsExactly(3);
  }

  @Test
  void aCheckpointNeedsFourSignaturesAndItsOwnLane() {
    Checkpoint checkpoint = new Checkpoint(0, model.status().lane(0).log());
    String note = checkpoint.format(model.signatures(checkpoint, 1, 2, 4, 5), model.genesis);
    assertThat(Checkpoint.verify(note, 0, model.genesis)).isEqualTo(checkpoint);
    assertThatThrownBy(() -> Checkpoint.verify(note, 1, model.genesis))
        .hasMessageContaining("that lane");
    assertThatThrownBy(
            () ->
                Checkpoint.verify(
                    checkpoint.format(model.signatures(checkpoint, 1, 2, 4), model.genesis),
                    0,
                    model.genesis))
        .hasMessageContaining("fewer than 4");
  }

  @Test
  void eachWindowHasTheKeyThatWasNamedBeforeItsReservation() {
    KeySchedule keys =
        KeySchedule.initial(model.genesis).rotated(model.union.publicKey(), List.of(4L, 9L));
    assertThat(List.of(keys.keyFor(0, 3), keys.keyFor(1, 8)))
        .containsOnly(model.operator.publicKey());
    assertThat(List.of(keys.keyFor(0, 4), keys.keyFor(1, 9))).containsOnly(model.union.publicKey());
  }

  @Test
  void theSpecificationsExampleNoteVerifies() throws IOException {
    assertVerifies("signed-note/example.note", "signed-note/example.vkey");
  }

  @Test
  void anotherLogsCheckpointsVerifyAndMatchItsTiles() throws IOException {
    Decoder tile =
        new Decoder(Files.readAllBytes(PublicFiles.path("tlog-tiles/log/tile/0/000.p/15")));
    MemoryTree tree = new MemoryTree();
    for (int size = 1; size <= 15; size++) {
      SignedNote note = assertVerifies("tlog-tiles/log/checkpoint." + size, "tlog-tiles/log.vkey");
      assertThat(note.text())
          .contains("\n" + size + "\n" + tree.add(Hash.decode(tile)).head().root().base64());
    }
  }

  private static SignedNote assertVerifies(String noteFile, String keyFile) throws IOException {
    String text = Files.readString(PublicFiles.path(noteFile));
    String verifierKey = Files.readString(PublicFiles.path(keyFile)).strip();
    String[] parts = verifierKey.split("\\+", 3);
    PublicKey key = new PublicKey(Hash.read(Bytes.fromBase64(parts[2]).array(), 1));
    SignedNote note = SignedNote.parse(text);
    assertThat(note.format()).isEqualTo(text);
    assertThat(
            key.verifies(
                note.text().getBytes(UTF_8), note.signatureBy(parts[0], key).orElseThrow()))
        .isTrue();
    return note;
  }
}
