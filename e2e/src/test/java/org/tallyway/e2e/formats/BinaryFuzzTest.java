package org.tallyway.e2e.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.ItemPacker;
import org.tallyway.board.block.WriteKind;
import org.tallyway.client.board.wire.BoardCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.records.DatedOutcome;
import org.tallyway.client.records.ExportRow;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.PackedReceipts;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.Movement;
import org.tallyway.log.ids.RowMarks;
import org.tallyway.log.ref.ReservationOrder;
import org.tallyway.log.state.Command.Bar;
import org.tallyway.log.state.Command.CopyActs;
import org.tallyway.log.state.Command.Encrypted;
import org.tallyway.log.state.Command.TakeNotes;
import org.tallyway.log.state.Command.TakeTurn;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PostalAddress;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.model.Anchor;
import org.tallyway.replication.model.Ballot;
import org.tallyway.replication.wire.MessageCodec;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;

/**
 * Fuzzes every binary decoder, found by its signature so that a new one is covered unasked. An
 * input that gets further than any before, or is refused for a new reason, is kept and changed
 * again.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BinaryFuzzTest {
  private static final int INPUTS = 4000 * Trial.EFFORT;
  private static final int PADDING_BYTES = 600;
  private static final Path VECTORS =
      Path.of(System.getProperty("tallyway.root"), "docs/vectors.json");

  private record Kept(byte[] input, int read) {}

  /** Reads a value, and throws if there is none. */
  interface Reader {
    Object read(Decoder in) throws Throwable;
  }

  static Stream<Named<Reader>> decoders() throws ReflectiveOperationException {
    List<Named<Reader>> all = new ArrayList<>();
    for (Method method : Trial.staticMethodsTaking(Decoder.class)) {
      all.add(Named.of(Trial.name(method), in -> method.invoke(null, in)));
    }
    for (Field field : LedgerWire.class.getFields()) {
      if (field.get(null) instanceof LedgerWire.Format<?> format) {
        all.add(Named.of("ledger " + field.getName(), format.reader()::apply));
      }
    }
    for (Field field : BoardCalls.class.getFields()) {
      if (field.get(null) instanceof BoardCall<?, ?> call) {
        all.add(Named.of(call.path() + " request", call.request().read()::apply));
        all.add(Named.of(call.path() + " reply", call.reply().read()::apply));
      }
    }
    return all.stream();
  }

  /** Each takes a version and a whole value. */
  static Stream<Named<Trial.Parser>> wholeValues() throws ReflectiveOperationException {
    Method commands = Trial.method("ledger.Command", "split", byte[].class);
    Method findings = Trial.method("watch.audit.Findings", "read", byte[].class);
    Method lines = Trial.method("sandbox.bank.Line", "parseRecord", byte[].class);
    Method entry = Trial.method("archive.pack.StoredEntry", "parse", byte[].class);
    return Stream.of(
        Named.of("a replication message", MessageCodec::decode),
        Named.of("a block and its items", input -> Block.parse(input).items()),
        Named.of("packed receipts", PackedReceipts::unpack),
        Named.of("a ledger entry", input -> commands.invoke(null, (Object) input)),
        Named.of("a watch's findings", input -> findings.invoke(null, (Object) input)),
        Named.of("the bank's journal", input -> lines.invoke(null, (Object) input)),
        Named.of("an archive's entry", input -> entry.invoke(null, (Object) input)));
  }

  @ParameterizedTest
  @MethodSource("decoders")
  void aDecoderAcceptsOrRefusesAnything(Reader reader, TestInfo test) throws IOException {
    var mutator = new Mutator();
    List<Kept> kept = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    List<byte[]> vectors = vectors();
    List<byte[]> seeds =
        Stream.of(
                vectors.stream(),
                listsOfParties(),
                textsWithAForm(),
                records(),
                logCommands().map(BinaryFuzzTest::bare),
                complaintItems().map(BinaryFuzzTest::bare),
                Stream.of(amendment(), raftFrame(), certifiedLeaves(vectors)))
            .flatMap(each -> each)
            .toList();
    int accepted = 0;

    for (int i = 0; i <= INPUTS; i++) {
      byte[] input;
      if (i == INPUTS) {
        input = twoCertificates(vectors);
      } else if (i < seeds.size()) {
        input = seeds.get(i);
      } else if (i % 4 == 0) {
        // A value that nests in a published one starts somewhere in its bytes.
        byte[] vector = mutator.pick(vectors);
        input =
            new Encoder()
                .raw(Arrays.copyOfRange(vector, mutator.below(vector.length + 1), vector.length))
                .raw(mutator.noise(mutator.below(PADDING_BYTES)))
                .toArray();
      } else {
        Kept parent = mutator.pick(kept);
        input = mutator.bytes(parent.input(), parent.read());
      }
      var read = new AtomicInteger();
      Optional<String> refusal =
          Trial.run(
              bytes -> {
                var in = new Decoder(bytes);
                try {
                  reader.read(in);
                } finally {
                  read.set(bytes.length - in.remaining());
                }
              },
              input);
      accepted += refusal.isEmpty() ? 1 : 0;
      if (seen.add(refusal + " " + (int) Math.sqrt(read.get()))) {
        kept.add(new Kept(input, read.get()));
      }
    }

    assertThat(accepted)
        .as("inputs that reached the end of %s", test.getDisplayName())
        .isPositive();
  }

  @ParameterizedTest
  @MethodSource("wholeValues")
  void aWholeValueIsAcceptedOrRefused(Trial.Parser parser) throws IOException {
    var mutator = new Mutator();
    Map<Optional<String>, byte[]> kept = new LinkedHashMap<>();
    for (byte[] sample : samples()) {
      kept.putIfAbsent(Trial.run(parser, sample), sample);
    }
    for (int i = 0; i < 10 * INPUTS; i++) {
      byte[] input =
          i % 2 == 0
              ? new Encoder().u8(Wire.VERSION).raw(mutator.noise(mutator.below(120))).toArray()
              : mutator.bytes(mutator.pick(List.copyOf(kept.values())));
      kept.put(Trial.run(parser, input), input);
    }

    assertThat(kept).containsKey(Optional.empty());
  }

  /** Values that chance would not hit on. */
  private static List<byte[]> samples() throws IOException {
    String receipt =
        Json.parse(Files.readAllBytes(VECTORS)).get("receipts").list().getFirst().text("receipt");
    byte[] packed = PackedReceipts.pack(List.of(Receipt.publicPartOf(receipt)));
    try (var items = new ItemPacker()) {
      items.add(Bytes.wrap(packed));
      items.add(Bytes.wrap(packed));
      Hash hash = Hash.of(new byte[Hash.BYTES]);
      return List.of(
          packed,
          new Block(1, hash, 50, 0, hash, WriteKind.DEMANDS, items.count(), items.packed())
              .toBytes());
    }
  }

  /** Zeros, and the published values without their version. */
  private static List<byte[]> vectors() throws IOException {
    String text = Files.readString(VECTORS);
    List<byte[]> vectors = new ArrayList<>(List.of(new byte[PADDING_BYTES]));
    Pattern.compile("\"(A[Q-Za-f][A-Za-z0-9+/]{20,}=*)\"")
        .matcher(text)
        .results()
        .map(match -> Base64.getDecoder().decode(match.group(1)))
        .forEach(bytes -> vectors.add(Arrays.copyOfRange(bytes, 1, bytes.length)));
    return vectors;
  }

  /** A fork, which no vector holds, and which mutation reaches only by luck. */
  private static byte[] twoCertificates(List<byte[]> vectors) {
    return new Encoder().put(certificateIn(vectors)).put(certificateIn(vectors)).toArray();
  }

  private static byte[] certifiedLeaves(List<byte[]> vectors) {
    return new Encoder()
        .put(certificateIn(vectors))
        .put(WindowRecord.decodeProven(new Decoder(new byte[PADDING_BYTES])))
        .put(new WindowProof(List.of(new WindowProof.Placed(0, Windows.VOID_LEAF)), List.of()))
        .toArray();
  }

  private static Certificate certificateIn(List<byte[]> vectors) {
    byte[] vector =
        vectors.stream()
            .filter(
                each -> Trial.run(bytes -> Certificate.decode(new Decoder(bytes)), each).isEmpty())
            .findFirst()
            .orElseThrow();
    return Certificate.decode(new Decoder(vector));
  }

  private static Stream<byte[]> records() {
    var decision = Decision.of("a", "w", Kind.PAY, 1, "EUR", "bank-0", "A1", null, null, null);
    var logged = new LoggedDecision(0, decision, "", "", 1);
    return Stream.of(
            new Encoder().put(logged),
            new Encoder()
                .put(new ExportRow(0, "", logged, false, DatedOutcome.NONE, DatedOutcome.NONE)),
            new Encoder().number(1).put(new TakeNotes(1, List.of())),
            new Encoder().put(new RowMarks()).put(new Bar(1, List.of())),
            new Encoder().put(new ReservationOrder.Opened(Hash.ZERO, decision)))
        .map(Encoder::toArray);
  }

  /** One accepted kind satisfies the test, so nothing else leads it into these. */
  private static Stream<Wire> logCommands() {
    Bytes details = Bytes.wrap(new byte[] {'{', '}'});
    return Stream.of(
        new CopyActs(0, List.of(new ActList.Placed(1, new Act(1, "operator", "rule", details)))),
        new Encrypted(new Figures(Figures.Form.ENCRYPTED, Bytes.wrap(new byte[64]))),
        new TakeTurn(3, 1, Optional.of(0L), Movement.NONE.at(1, 0).at(2, 0)));
  }

  private static Stream<Wire> complaintItems() {
    var signature = SigningKey.generate(new SplittableRandom(1)).sign(new byte[0]);
    return Stream.of(
        new ComplaintItem.Pledge(new Signed<>(new ComplaintItem.DeliveryPledge(0), signature)),
        new ComplaintItem.Lodge(
            new Signed<>(new ComplaintItem.Lack(0, "watch", 1, 2, true), signature)),
        new ComplaintItem.Close(
            new Complaint(0, "watch", 1, 2, 1, 3, true), List.of(new PartySignature(0, signature))),
        new CountsPage(
            1, Collections.nCopies(CountsPage.BUCKETS, Bytes.wrap(new byte[0])), List.of()));
  }

  private static byte[] bare(Wire value) {
    return new Encoder().put(value).toArray();
  }

  /** It holds the hash of one of its own fields. */
  private static byte[] amendment() {
    var signed = SignedAmendment.propose(1, 0, new Change.AddLanes(2), Bytes.wrap(new byte[] {1}));
    return new Encoder().put(new Enacted(signed, 1, List.of(0L))).toArray();
  }

  /** A frame takes whatever follows its entries for a summary, so padding never reaches its end. */
  private static byte[] raftFrame() {
    return new Encoder()
        .u8(1)
        .number(1)
        .i64(1)
        .put(Ballot.unspent(1))
        .number(0)
        .optional(Optional.empty())
        .list(List.of())
        .number(0)
        .put(Anchor.founding(List.of("a")))
        .toArray();
  }

  private static Stream<byte[]> textsWithAForm() {
    return Stream.of(
        new Encoder()
            .bytes(
                Decision.of("id", "w", Kind.HOLD, 1, "EUR", "b", "A1", null, null, null).toBytes())
            .number(1)
            .toArray(),
        new Encoder().put(new PostalAddress("Quay", "1", "20457", "Hamburg", null, "DE")).toArray(),
        new Encoder().text("https://store.example:9000/history?region=eu-1").toArray(),
        new Encoder().text("limit/EUR").bool(true).number(1).toArray());
  }

  /** Zeros around one count of the parties, for values that must have an item for each. */
  private static Stream<byte[]> listsOfParties() {
    return IntStream.range(0, 128)
        .mapToObj(
            at ->
                new Encoder()
                    .raw(new byte[at])
                    .number(Genesis.PARTIES)
                    .raw(new byte[PADDING_BYTES])
                    .toArray());
  }
}
