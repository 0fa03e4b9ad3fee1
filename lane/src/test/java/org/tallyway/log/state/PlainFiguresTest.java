package org.tallyway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.log.book.AmountKeys;
import org.tallyway.log.clearing.Amount;
import org.tallyway.log.clearing.Clearing;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.clearing.HourlySpend;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/** Release 0.3.0 stored amounts unencrypted. Its own code wrote the bytes that these tests read. */
class PlainFiguresTest {
  private static final BatchSums SUMS = new BatchSums(2, Map.of("EUR", 12_550L, "USD", 7L));
  private static final String EUR = "455552";

  private final SigningKey key = SigningKey.generate(new SplittableRandom(1));
  private final AmountKeys keys = AgreedKeys.of(key);
  private final ReservedWindow window =
      new ReservedWindow(0, 0, Hash.ZERO, key.publicKey(), 1, 0, 0);
  private final List<byte[]> journal = new ArrayList<>();

  @Test
  void itsCommandsGiveTheJournalThatTheyGaveThen() throws IOException {
    Clearing clearing = open(Clearing.NEW);
    long slot = 0;
    for (byte[] bytes : stored("command")) {
      switch (Decoder.parse(bytes, Command::decode)) {
        case Command.Agree(Terms terms) -> clearing.follow(terms);
        case Command.Clear(var command) -> clearing.apply(command, List.of(window));
        case Command.IssueTracked issue -> {
          Amount amount = clearing.read(issue.amounts(), issue::readAmounts).getFirst();
          var _ = clearing.judge(slot++, issue.handlings().getFirst(), amount, window);
        }
        case Command other -> throw new AssertionError(other);
      }
      clearing.endWindow();
    }

    assertThat(journal).isNotEmpty().containsExactlyElementsOf(stored("journal"));
  }

  @Test
  void aLaneThatCatchesUpFromItsJournalWritesTheSameOne() throws IOException {
    Clearing clearing = open(Clearing.NEW);
    for (byte[] bytes : stored("journal")) {
      clearing.apply(((Command.Clear) Decoder.parse(bytes, Command::decode)).command(), List.of());
    }

    assertThat(journal).containsExactlyElementsOf(stored("journal"));
    assertThat(clearing.spend().all().minutes())
        .map(HourlySpend.Minute::counted)
        .containsExactly(new Amount("EUR", 12_850));
  }

  @Test
  void itsStateOpensAndIsEncryptedFromTheFirstEncryptedCommandOn() throws IOException {
    Bytes saved = Bytes.wrap(stored("saved").getFirst());
    Clearing clearing = open(saved);
    assertThat(clearing.sumsOf(clearing.batch("b"))).isEqualTo(SUMS);
    assertThat(clearing.save()).isEqualTo(saved);
    assertThat(HexFormat.of().formatHex(saved.array())).contains(EUR);

    clearing.apply(
        ClearingCommand.Result.of(
            new HourlySpend.Counts(1, List.of()), keys.shared().orElseThrow()),
        List.of());
    Clearing restarted = open(clearing.save());

    assertThat(HexFormat.of().formatHex(restarted.save().array())).doesNotContain(EUR);
    assertThat(restarted.sumsOf(restarted.batch("b"))).isEqualTo(SUMS);
  }

  private Clearing open(Bytes saved) {
    return new Clearing(saved, 1, keys, result -> journal.add(new Command.Clear(result).toBytes()));
  }

  private static List<byte[]> stored(String kind) throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/clearing-0.3.0.txt")).stream()
        .filter(line -> line.startsWith(kind))
        .map(line -> HexFormat.of().parseHex(line.substring(kind.length() + 1)))
        .toList();
  }
}
