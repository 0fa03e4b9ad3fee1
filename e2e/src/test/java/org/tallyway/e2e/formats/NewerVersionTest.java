package org.tallyway.e2e.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.board.block.Block;
import org.tallyway.ceremony.Card;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.protocol.amendment.Charter;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.statement.Signers;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.wire.MessageCodec;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.DiskAppendFile;

/** Each format says that it is a newer version that it cannot read, and not that it is damaged. */
@SuppressWarnings("NullAway.Init")
class NewerVersionTest {
  private static final byte[] NEWER = {Wire.VERSION + 1, 0, 0, 0};

  @TempDir private static Path frozen;
  private static Genesis genesis;

  @BeforeAll
  static void unpack() throws Exception {
    Frozen.unpack(Frozen.packs().getLast(), frozen);
    genesis = Trust.read(frozen.resolve(".tallyway/trust.json")).genesis();
  }

  @Test
  void messages() throws Exception {
    assertNames("version 2", _ -> Decoder.parse(NEWER, Certificate::decode));
    assertNames("version 2", _ -> BoardCalls.DEMAND.asked().parse(NEWER));
    assertNames("version 2", _ -> LedgerWire.BUNDLES.decode(NEWER));
    assertNames("version 2", _ -> PackedReceipts.unpack(NEWER));
    assertNames("version 2", _ -> MessageCodec.decode(NEWER));
    assertNames(
        "version " + (Level.NEWEST_OF_BOARD + 1),
        _ -> Block.parse(new byte[] {Level.NEWEST_OF_BOARD + 1, 0, 0, 0}));
    assertNames(
        "version 2",
        _ -> Trial.method("ledger.Command", "split", byte[].class).invoke(null, (Object) NEWER));
  }

  @Test
  void receiptsAndPassbooks() throws IOException {
    String receipt =
        Json.parse(Files.readAllLines(frozen.resolve("unpaid.receipts")).getFirst().getBytes(UTF_8))
            .text("receipt");
    String passbook = Files.readString(frozen.resolve("passbook.txt")).strip();

    assertNames("newer", _ -> Receipt.parse(receipt.replace("tw1.", "tw2.")));
    assertNames("newer", _ -> Receipt.publicPartOf(receipt.replace("tw1.", "tw2.")));
    assertNames("version 2", _ -> PublicPart.parse("tw1." + Bytes.wrap(NEWER).base64Url()));
    assertNames("newer", _ -> Passbook.parse(passbook.replace("twp1.", "twp2."), genesis));
  }

  @Test
  void storedLogs() throws Exception {
    Path segment = Frozen.find(frozen, "watch-0/lane-0/entries-.*seg").getFirst();
    Files.write(
        segment,
        ByteBuffer.wrap(Files.readAllBytes(segment))
            .putShort(4, (short) 2)
            .putShort(6, (short) ~2)
            .array());

    assertNames("format 2", _ -> DiskAppendFile.open(segment));
    assertNames(
        "format 3",
        _ ->
            Trial.method("replication.wal.Frame", "decode", Decoder.class)
                .invoke(null, new Decoder(new byte[] {3})));
    assertNames(
        "version 2",
        _ ->
            Trial.method("sandbox.bank.Line", "parseRecord", byte[].class)
                .invoke(null, (Object) NEWER));
  }

  @Test
  void files() throws IOException {
    PartyDirectory party = PartyDirectory.within(frozen.resolve(".tallyway"), Rehearsal.UNION);
    Path statement = frozen.resolve("statement.json");
    for (Path file :
        List.of(
            party.trust(),
            party.card(),
            party.settings("watch-1"),
            party.accountKey(),
            statement)) {
      Files.writeString(
          file, Files.readString(file).replaceFirst("(\"version\" ?: ?|tallyway-key )\\d", "$19"));
    }

    assertNames("Upgrade", _ -> Trust.read(party.trust()));
    assertNames("Upgrade", _ -> Card.read(party.card()));
    assertNames("Upgrade", _ -> JsonFiles.read(party.settings("watch-1"), NodeSettings.class, ""));
    assertNames("Upgrade", _ -> KeyFiles.signingKey(party.accountKey()));
    assertNames(
        "newer format",
        _ -> StatementFile.verify(statement, Charter.of(genesis), Signers.NONE, _ -> {}));
  }

  private static void assertNames(String cause, Trial.Parser reading) {
    assertThat(Trial.run(reading, NEWER).orElse("it was accepted")).contains(cause);
  }
}
