package org.tallyway.board.lead;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.block.WriteKind;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;

class TurnsTest {
  private final Random random = new Random(9);

  @Test
  void eachKindGetsItsShareAndAnUnusedShareIsLent() {
    assertThat(
            turns(
                Set.of(
                    WriteKind.WINDOWS, WriteKind.EVIDENCE, WriteKind.ANSWERS, WriteKind.DEMANDS)))
        .isEqualTo(
            Map.of(
                WriteKind.WINDOWS,
                12L,
                WriteKind.EVIDENCE,
                3L,
                WriteKind.ANSWERS,
                30L,
                WriteKind.DEMANDS,
                15L));
    assertThat(turns(Set.of(WriteKind.ANSWERS, WriteKind.DEMANDS)))
        .isEqualTo(Map.of(WriteKind.ANSWERS, 40L, WriteKind.DEMANDS, 20L));
  }

  @Test
  void oneTagCanNeitherFillALineNorKeepAnotherWaiting() {
    WaitingRoom room = new WaitingRoom(100_000);
    Hash busy = Hash.random(random);
    while (room.add(ticket("*inclusion", busy, 800)) == WaitingRoom.Space.FREE) {}
    Ticket newcomer = ticket("*inclusion", Hash.random(random), 800);
    assertThat(room.add(newcomer)).isEqualTo(WaitingRoom.Space.FREE);
    assertThat(take(room, 2)).contains(newcomer);
  }

  @Test
  void linesShareTheAllowanceByWhatTheirDemandsClaim() {
    WaitingRoom room = new WaitingRoom(1 << 20);
    for (int i = 0; i < 500; i++) {
      room.add(ticket("*inclusion", Hash.random(random), 800));
      room.add(ticket("operator", Hash.ZERO, 80_000));
    }
    assertThat(take(room, 303)).filteredOn(Ticket::isByAccount).hasSize(3);
  }

  private static Map<WriteKind, Long> turns(Set<WriteKind> wanting) {
    Shares shares = new Shares();
    return Stream.generate(() -> shares.take(wanting::contains).orElseThrow())
        .limit(60)
        .collect(Collectors.groupingBy(kind -> kind, Collectors.counting()));
  }

  private Ticket ticket(String line, Hash subject, int claimBytes) {
    return new Ticket(line, subject, Hash.random(random), claimBytes, Bytes.wrap(new byte[500]));
  }

  private static List<Ticket> take(WaitingRoom room, int count) {
    return Stream.generate(() -> room.takeIf(_ -> true).orElseThrow()).limit(count).toList();
  }

  @Test
  void kindsThatShareATurnTakeItInRotation() {
    assertThat(turns(Set.of(WriteKind.ORDERS, WriteKind.EVIDENCE)))
        .isEqualTo(Map.of(WriteKind.ORDERS, 30L, WriteKind.EVIDENCE, 30L));
    Set<WriteKind> sharing =
        Set.of(WriteKind.FOUNDINGS, WriteKind.AMENDMENTS, WriteKind.ORDERS, WriteKind.EVIDENCE);
    assertThat(turns(sharing))
        .containsOnlyKeys(sharing)
        .allSatisfy((_, n) -> assertThat(n).isEqualTo(15));
  }
}
