package org.tallyway.client.demand;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.tallyway.client.archive.ArchiveApi;
import org.tallyway.client.board.BoardApi;
import org.tallyway.protocol.archive.CertifiedLeaves;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Judge;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.WindowState;
import org.tallyway.protocol.window.Windows;

/** Finds the offences that take the board's state to see. Its methods block. */
public final class BoardCases {
  /** Over an hour of windows. A watch reports every late seal, however old. */
  private static final int RECENT_WINDOWS = 5000;

  private final BoardApi board;
  private final CaseBuilder cases;

  /** Adds whatever it finds to {@code cases}. */
  public BoardCases(BoardApi board, CaseBuilder cases) {
    this.board = board;
    this.cases = cases;
  }

  /** Windows that are overdue or were lately sealed late, and overdue demands. */
  public void findMissedDeadlines(Status status) {
    for (int lane = 0; lane < status.lanes().size(); lane++) {
      long sealed = status.lane(lane).sealedWindows();
      for (long from = Math.max(0, sealed - RECENT_WINDOWS);
          from < sealed;
          from += BoardApi.MAX_ITEMS) {
        board.windows(lane, from, BoardApi.MAX_ITEMS).join().value().stream()
            .flatMap(proven -> Overdue.lateSeal(proven.item()).stream())
            .forEach(cases::add);
      }
    }
    Overdue.seals(status).forEach(cases::add);
    Overdue.demands(board.openDemands(0, BoardApi.MAX_ITEMS).join()).forEach(cases::add);
  }

  /**
   * Holds each receipt against its window and, once that is sealed, against the leaf in its slot.
   *
   * @return how many receipts could not be compared: not sealed yet, or no server would prove them
   */
  public int checkReceipts(Status status, ArchiveApi archive) {
    Map<Reference, List<PublicPart>> byWindow =
        cases.receipts().stream()
            .collect(
                Collectors.groupingBy(
                    part -> new Reference(part.lane(), Windows.firstSlot(part.window())),
                    LinkedHashMap::new,
                    Collectors.toList()));
    int unchecked = 0;
    for (List<PublicPart> parts : byWindow.values()) {
      WindowState window = stateOf(parts.getFirst().lane(), parts.getFirst().window(), status);
      List<PublicPart> toCompare = new ArrayList<>();
      for (PublicPart part : parts) {
        Judge.provenByReceipt(part, window).ifPresentOrElse(cases::add, () -> toCompare.add(part));
      }
      for (int from = 0; from < toCompare.size(); from += BoardApi.MAX_ITEMS) {
        var some = toCompare.subList(from, Math.min(toCompare.size(), from + BoardApi.MAX_ITEMS));
        unchecked += window instanceof WindowRecord && compare(some, archive) ? 0 : some.size();
      }
    }
    return unchecked;
  }

  private boolean compare(List<PublicPart> parts, ArchiveApi archive) {
    Map<Long, PublicPart> bySlot =
        parts.stream().collect(Collectors.toMap(PublicPart::slot, part -> part));
    long[] slots = parts.stream().mapToLong(PublicPart::slot).toArray();
    Optional<CertifiedLeaves> reply =
        archive.leaves(LeavesRequest.of(parts.getFirst().lane(), slots)).join();
    reply.ifPresent(
        leaves -> {
          for (WindowProof proof : leaves.leaves().proof().split(leaves.window().used())) {
            long slot = leaves.window().firstSlot() + proof.only().index();
            cases.compare(Objects.requireNonNull(bySlot.get(slot)), proof);
          }
        });
    return reply.isPresent();
  }

  private WindowState stateOf(int lane, long window, Status status) {
    if (lane >= status.lanes().size()) {
      return new WindowState.Unreserved(lane, window, status.keys().newest());
    }
    if (window < status.lane(lane).sealedWindows()) {
      return board.windows(lane, window, 1).join().value().getFirst().item();
    }
    return status
        .lane(lane)
        .openWindow(window)
        .<WindowState>map(open -> open)
        .orElseGet(
            () -> new WindowState.Unreserved(lane, window, status.keys().keyFor(lane, window)));
  }
}
