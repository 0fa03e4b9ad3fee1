package org.tallyway.e2e.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.ceremony.Card;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.client.saved.ItemVerifier;
import org.tallyway.client.saved.SavedItems;
import org.tallyway.client.saved.SavedJson;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.client.statement.Witnesses;
import org.tallyway.protocol.board.Checkpoint;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DiskAppendFile;

/** Fuzzes the readers of files, text and JSON, starting from what a real cluster wrote. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class FileFuzzTest {
  private static final int INPUTS = 400 * Trial.EFFORT;
  private static final int LOG_PREFIX_BYTES = 8192;

  @TempDir private static Path frozen;
  private static Genesis genesis;

  private final Mutator mutator = new Mutator();

  @BeforeAll
  static void unpack() throws Exception {
    Frozen.unpack(Frozen.packs().getLast(), frozen);
    genesis = Trust.read(frozen.resolve(".tallyway/trust.json")).genesis();
  }

  @Test
  void configuration() throws IOException {
    PartyDirectory payments =
        PartyDirectory.within(frozen.resolve(".tallyway"), Rehearsal.PAYMENTS);
    Trial.Parser load =
        _ -> {
          NodeConfig config = NodeConfig.load(payments, "gateway-0");
          var _ =
              List.of(
                  config.dataDir(),
                  config.httpListen(),
                  config.pinnedWatches(),
                  config.bankKeys(),
                  config.trust().authorities(),
                  config.trust().signingKeys(),
                  config.trust().watchKeys());
        };
    fuzzInPlace(payments.trust(), mutator::json, load);
    fuzzInPlace(payments.settings("gateway-0"), mutator::json, load);
    fuzzInPlace(payments.card(), mutator::json, _ -> Card.read(payments.card()));
    fuzzInPlace(
        payments.accountKey(), mutator::bytes, _ -> KeyFiles.signingKey(payments.accountKey()));
    fuzzInPlace(payments.authority(), mutator::bytes, _ -> Credentials.read(payments.authority()));
    fuzzInPlace(
        payments.token(Token.ADMIN), mutator::bytes, _ -> Tokens.read(payments.token(Token.ADMIN)));
  }

  @Test
  void savedReceiptsProofsAndDemands() throws IOException {
    for (String name : List.of("unpaid.receipts", "proofs.jsonl", "demands.jsonl")) {
      Path file =
          Files.writeString(
              frozen.resolve("item"), Files.readAllLines(frozen.resolve(name)).getFirst());
      fuzzInPlace(
          file,
          mutator::json,
          _ -> SavedItems.forEach(file, (item, _) -> new ItemVerifier(genesis).verify(item)));
    }
  }

  @Test
  void aSavedStatement() throws IOException {
    Path file = frozen.resolve("statement.json");
    Trust trust = Trust.read(frozen.resolve(".tallyway/trust.json"));
    fuzzInPlace(
        file,
        mutator::json,
        _ -> StatementFile.verify(file, trust.charter(), Witnesses.keysIn(trust), _ -> {}));
  }

  @Test
  void receiptsPassbooksReferencesAndCheckpoints() throws IOException {
    JsonNode vectors =
        new JsonMapper()
            .readTree(Path.of(System.getProperty("tallyway.root"), "docs/vectors.json").toFile());
    Genesis published = SavedJson.decode(vectors, "genesis", Genesis::decode);
    Map<String, Consumer<String>> parsers = new TreeMap<>();
    parsers.put("/receipts/0/receipt", text -> Receipt.parse(text).open());
    parsers.put("/receipts/0/reference", text -> Reference.findIn(text, published));
    parsers.put("/subject/passbook", text -> Passbook.parse(text, published));
    parsers.put("/checkpoint_0", text -> Checkpoint.verify(text, 0, published));

    parsers.forEach(
        (place, parser) ->
            Trial.fuzz(
                vectors.at(place).asText().getBytes(UTF_8),
                10 * INPUTS,
                sound -> mutator.text(new String(sound, UTF_8)).getBytes(UTF_8),
                input -> parser.accept(new String(input, UTF_8))));
  }

  /** Every static reader of a JSON value, found by its signature, gets every kind of item. */
  @Test
  void jsonItems() throws IOException {
    List<Method> readers = Trial.staticMethodsTaking(JsonValue.class);
    List<String> items =
        Files.readAllLines(
            Path.of(
                System.getProperty("tallyway.root"), "e2e/src/test/resources/json-items.jsonl"));
    String receipt =
        Json.parse(Files.readAllLines(frozen.resolve("unpaid.receipts")).getFirst().getBytes(UTF_8))
            .text("receipt");
    Set<String> unreached = new TreeSet<>(readers.stream().map(Trial::name).toList());

    for (String item : items) {
      byte[] sound =
          item.replace("PUBLIC_PART", Receipt.publicPartOf(receipt).format()).getBytes(UTF_8);
      Trial.fuzz(
          ("{\"items\": [" + item + "]}").getBytes(UTF_8),
          INPUTS,
          mutator::json,
          input -> Json.readRequest(input, "items", Set.of(), JsonValue::sound));
      for (Method reader : readers) {
        Trial.Parser parser = input -> reader.invoke(null, Json.parseItem(input).sound());
        if (Trial.run(parser, sound).isEmpty()) {
          unreached.remove(Trial.name(reader));
          Trial.fuzz(sound, INPUTS, mutator::json, parser);
        }
      }
    }

    assertThat(unreached).as("readers that need an item in json-items.jsonl").isEmpty();
  }

  @Test
  void framesOfTheWriteAheadLog() throws Exception {
    Method next = Trial.method("replication.wal.Frame", "next", ByteBuffer.class);
    for (Path log : Frozen.find(frozen, "(log-0-0|ledger-0-0)/raft/.*wal")) {
      Trial.fuzz(
          Arrays.copyOf(Files.readAllBytes(log), LOG_PREFIX_BYTES),
          10 * INPUTS,
          mutator::bytes,
          input -> {
            for (ByteBuffer frames = ByteBuffer.wrap(input); frames.hasRemaining(); ) {
              next.invoke(null, frames);
            }
          });
    }
  }

  /** The file is padded, so that a damaged length can be huge and still lie within it. */
  @Test
  void recordsOfAnArchive() throws IOException {
    Path file = Frozen.find(frozen, "watch-0/lane-0/windows-.*seg").getFirst();
    long soundBytes = Files.size(file) - DiskAppendFile.HEADER_BYTES;
    fuzzInPlace(
        file,
        mutator::bytes,
        _ -> {
          try (var padded = new RandomAccessFile(file.toFile(), "rw")) {
            padded.setLength(20 << 20);
          }
          try (AppendFile records = DiskAppendFile.open(file)) {
            records.readAll(0, Math.min(soundBytes, records.soundSize(0)));
          }
        });
  }

  private static void fuzzInPlace(Path file, UnaryOperator<byte[]> change, Trial.Parser reader)
      throws IOException {
    byte[] sound = Files.readAllBytes(file);
    try {
      Trial.fuzz(
          sound,
          INPUTS,
          change,
          input -> {
            Files.write(file, input);
            reader.parse(input);
          });
    } finally {
      Files.write(file, sound);
    }
  }
}
