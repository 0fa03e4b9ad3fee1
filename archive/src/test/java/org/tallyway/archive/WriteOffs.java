package org.tallyway.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.archive.loss.Loss;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.archive.window.LossSearch;
import org.tallyway.archive.window.LossSurvey;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Decoder;

/** Takes the steps of a write-off on one archive, as a lane of one replica would. */
final class WriteOffs {
  private static final int MOST_STEPS = 10_000;

  /** The record so far, which an archive must be given again when it opens. */
  final List<Loss> lines = new ArrayList<>();

  /** Writes off all that cannot be read, and leaves the search undone. */
  void record(Archive archive, long fromWindow) {
    LossSurvey survey = archive.surveyLosses(fromWindow);
    for (int step = 0; step < MOST_STEPS; step++) {
      if (survey.step() instanceof LossSurvey.Step.Found(List<Loss> found, _)) {
        add(archive, Loss.appliedBefore(archive.nextSlot(), found));
        return;
      }
    }
    throw new AssertionError("The survey does not end.");
  }

  void supply(Archive archive, Leaf leaf) {
    add(archive, List.of(new Loss.Receipt(TestBoard.receipt(leaf))));
  }

  void search(PackedLane packed) {
    Archive archive = packed.lane.archive;
    LossSearch search = archive.searchBesideLosses();
    for (int step = 0; step < MOST_STEPS && archive.writtenOff().isSearching(); step++) {
      switch (packed
          .clock
          .await(ColdRead.OWN.run(() -> Optional.of(search.step()), packed.loop))
          .orElseThrow()) {
        case LossSearch.Step.More _ -> {}
        case LossSearch.Step.AwaitsSaves _ -> packed.pack();
        case LossSearch.Step.Waiting _ -> packed.clock.runFor(Duration.ofSeconds(1));
        case LossSearch.Step.Found(List<Loss> found) -> add(archive, found);
      }
    }
    assertThat(archive.writtenOff().isSearching()).isFalse();
  }

  /** Each line goes through its stored form. */
  private void add(Archive archive, List<Loss> more) {
    List<Loss> stored =
        more.stream().map(line -> Decoder.parse(line.toBytes(), Loss::decode)).toList();
    assertThat(stored).isEqualTo(more);
    lines.addAll(stored);
    archive.writeOff(stored);
  }
}
