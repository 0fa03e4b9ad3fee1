package org.tallyway.client.statement;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.merkle.Proven;

/** Reads convictions in pages that grow only while they come quickly, so that none times out. */
final class BoardConvictions implements ConvictionSource {
  private static final int FIRST_PAGE = 16;

  /** Twice as many then still come before a second board node is asked, and shares the link. */
  private static final Duration QUICK = Duration.ofMillis(700);

  private final BoardApi board;
  private int pageSize = FIRST_PAGE;

  BoardConvictions(BoardApi board) {
    this.board = board;
  }

  @Override
  public List<CertifiedConviction> from(long index) {
    long startNanos = System.nanoTime();
    var page = board.convictions(index, pageSize).exceptionally(_ -> null).join();
    if (page == null) {
      boolean mayBeTooLong = pageSize > FIRST_PAGE;
      pageSize = FIRST_PAGE;
      return mayBeTooLong ? from(index) : List.of();
    }
    if (System.nanoTime() - startNanos < QUICK.toNanos()) {
      pageSize = Math.min(2 * pageSize, BoardApi.MAX_ITEMS);
    }
    return certified(page);
  }

  @Override
  public Optional<CertifiedConviction> at(long index) {
    return board
        .convictions(index, 1)
        .thenApply(BoardConvictions::certified)
        .exceptionally(_ -> List.of())
        .join()
        .stream()
        .findFirst();
  }

  private static List<CertifiedConviction> certified(Certified<List<Proven<Conviction>>> page) {
    return page.value().stream()
        .map(proven -> new CertifiedConviction(page.certificate(), proven))
        .toList();
  }
}
