package org.tallyway.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.spend.Settlement;
import org.tallyway.testkit.MemoryKeyValue;

/** A shard's log and store show neither a part that came back nor its payment's amount. */
class PartsOnDiskTest extends WitnessedShard {
  private static final long PART = 391_846_205_517_733L;

  PartsOnDiskTest() {
    super(true);
  }

  @Test
  void noEntryOrRecordShowsAPartOrItsPayment() {
    assertThat(claim(1)).isEqualTo(GRANTED);
    settle(new Settlement(slot(1), heldAttempt(1), Settlement.Ending.EXECUTED));
    gateway.returned(
        new Return(slot(1), new Return.Part(Return.Source.PERSON, "a", PART, 2 * PART), ""),
        _ -> {});
    pause();

    List<byte[]> stored = new ArrayList<>(group.commands());
    var files = new MemoryKeyValue();
    LedgerMachine replica = open(files);
    stored.forEach(entry -> replica.apply(replica.appliedIndex() + 1, entry));
    replica.persist().join();
    files.scan(new byte[0], new byte[] {-1}, (_, value) -> stored.add(value));

    assertThat(open(files).store().returns().reader().apply(slot(1)).returnedMinor())
        .isEqualTo(PART);
    for (long secret : List.of(PART, 2 * PART)) {
      String written = new String(new Encoder().number(secret).toArray(), ISO_8859_1);
      assertThat(
              stored.stream()
                  .filter(each -> new String(each, ISO_8859_1).contains(written))
                  .count())
          .isZero();
    }
  }

  private LedgerMachine open(MemoryKeyValue files) {
    return new LedgerMachine(new Ledger.Shard(0, 1), files, outside, Runnable::run, _ -> true);
  }
}
