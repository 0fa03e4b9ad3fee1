package org.tallyway.board.serve;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.BoardStore;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.Delivery;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.http.Problem;

/**
 * Takes the entries and counts of complaints, signs for those that it holds in full, and gives them
 * to watches. Any thread may call, and may wait for the disk.
 *
 * @param key this node's own
 */
public record Depot(Genesis genesis, SigningKey key, ParcelStore store) {
  ReachReport reach(Visit visit, int lane) {
    return visit.state().reach(lane, genesis.timing()).report();
  }

  Delivery.Reply take(Visit visit, Delivery delivery) {
    BoardState state = visit.state();
    Complaint complaint = delivery.complaint();
    require(
        state.reach(complaint.lane(), genesis.timing()).isOpen(complaint),
        "no such complaint is open");
    int seat =
        state
            .amendments()
            .seats(genesis)
            .seatOf(key.publicKey())
            .orElseThrow(() -> Problem.unavailable("This node holds no seat."));
    for (Parcel parcel : delivery.parcels()) {
      long window = Windows.windowOf(parcel.firstSlot());
      require(complaint.covers(window), "the complaint is not about that window");
      parcel.check(state.sealed(complaint.lane(), window));
    }
    for (CountsPage page : delivery.pages()) {
      require(complaint.withCounts(), "the complaint is not about the counts");
      page.check(state.sealed(complaint.lane(), complaint.from()).countsRoot());
    }
    ParcelStore.Held held = store.add(delivery, window -> state.sealed(complaint.lane(), window));
    return new Delivery.Reply(
        held.belowSlot(),
        held.pages(),
        Windows.windowOf(held.belowSlot()) < complaint.to() || held.pages() < complaint.pages()
            ? Optional.empty()
            : Optional.of(new PartySignature(seat, key.sign(complaint.signedBytes(genesis)))));
  }

  Optional<Parcel> parcelWith(Reference asked) {
    return store.find(asked.lane(), Parcel.startOf(asked.slot()));
  }

  /**
   * Drops what no complaint needs. A node that is behind may not know of one, and drops nothing.
   */
  public void tidy(Desk desk) {
    if (store.exists()) {
      var _ =
          desk.take(
              Priority.PARCELS,
              Optional.empty(),
              0,
              turn -> desk.recent(turn, 0).thenAccept(visit -> tidy(visit.store())));
    }
  }

  private void tidy(BoardStore board) {
    store.keepOnly(() -> board.at(board.head()).liveComplaints(genesis.timing()));
  }
}
