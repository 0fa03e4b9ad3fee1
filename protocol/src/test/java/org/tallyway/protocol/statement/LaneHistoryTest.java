package org.tallyway.protocol.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.Model;
import org.tallyway.protocol.Verdicts;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;

class LaneHistoryTest {
  private final Model model = Model.honest(1);
  private final Hash tag = model.bank.passbook("WORKER").tag();

  private StatementPage threeEntries() {
    for (int i = 0; i < 3; i++) {
      model.lane(0).issue("WORKER");
      model.lane(0).issue("OTHER");
      model.lane(0).seal();
    }
    return model.lane(0).statement(tag);
  }

  private LaneHistory read(StatementPage page, List<ProvenEntry> entries) {
    Status status = page.certificate().verify(model.genesis);
    LaneHistory history = new LaneHistory(tag, page.lane(), status, page.count());
    entries.forEach(entry -> history.accept(entry, status));
    return history;
  }

  @Test
  void anyDroppedEntryShowsAsAGap() {
    StatementPage page = threeEntries();
    assertThat(read(page, page.entries()).gaps()).isEmpty();
    for (int dropped = 0; dropped < 3; dropped++) {
      List<ProvenEntry> rest = new ArrayList<>(page.entries());
      rest.remove(dropped);
      assertThat(read(page, rest).gaps())
          .containsExactly(new LaneHistory.Gap(dropped + 1, dropped + 1));
    }
  }

  @Test
  void aGapCannotBeFilledWithARepeatOrAStranger() {
    StatementPage page = threeEntries();
    ProvenEntry first = page.entries().getFirst();
    ProvenEntry stranger =
        model.lane(0).statement(model.bank.passbook("OTHER").tag()).entries().get(1);
    assertThatThrownBy(() -> read(page, List.of(first, first))).hasMessageContaining("repeated");
    assertThatThrownBy(() -> read(page, List.of(first, stranger)))
        .hasMessageContaining("another account");
  }

  @Test
  void anEmptyHistoryNeedsItsProofToo() {
    StatementPage page = model.lane(1).statement(tag);
    assertThat(read(page, List.of()).count()).isZero();
    assertThatThrownBy(() -> new LaneHistory(tag, 1, model.status(), Optional.empty()))
        .hasMessageContaining("missing");
    assertThatThrownBy(() -> new LaneHistory(tag, 0, model.status(), page.count()))
        .hasMessageContaining("another lane");
  }

  @Test
  void aPageIsRefusedWithAnyByteChanged() {
    Verdicts.assertEveryByteCounts(
        threeEntries().toBytes(),
        bytes -> {
          StatementPage page = Decoder.parse(bytes, StatementPage::decode);
          require(read(page, page.entries()).gaps().isEmpty(), "incomplete");
        });
  }
}
