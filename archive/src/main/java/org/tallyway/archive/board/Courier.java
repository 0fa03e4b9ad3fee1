package org.tallyway.archive.board;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.archive.Archive;
import org.tallyway.archive.pack.ColdRead;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.Complaint;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.complaint.Delivery;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.Loop;

/**
 * Delivers the entries and counts of one lane's open complaints to the board's nodes, and closes
 * each complaint with four of their signatures. Each node is served at its own pace, and only while
 * it advances. For one loop.
 */
public final class Courier {
  /** The log's seals travel on the same connection. */
  private static final int ENOUGH_BYTES_FOR_A_CALL = 1 << 20;

  /** Reads the lane's archive. The result is empty if that cannot be read now. */
  public interface Reader {
    Optional<Delivery> read(Function<Archive, Optional<Delivery>> use);
  }

  private final Genesis genesis;
  private final BoardApi board;
  private final Loop loop;
  private final Executor worker;
  private final Reader reader;

  /** The complaints to deliver, each with its holders' signatures by seat. */
  private final Map<Complaint, SortedMap<Integer, PartySignature>> due = new HashMap<>();

  private final Set<Integer> busySeats = new HashSet<>();

  /** {@code reader} is called on {@code worker}. */
  public Courier(Genesis genesis, BoardApi board, Loop loop, Executor worker, Reader reader) {
    this.genesis = genesis;
    this.board = board;
    this.loop = loop;
    this.worker = worker;
    this.reader = reader;
  }

  /** {@code ahead} other couriers go first, and each has half a demand deadline to itself. */
  public void review(ReachReport report, Status status, long ahead) {
    long filedByMs = status.timeMs() - ahead * genesis.timing().demandMs() / 2;
    List<Complaint> open =
        report.open().stream()
            .filter(its -> its.filedAtMs() <= filedByMs)
            .sorted(Comparator.comparingLong(Complaint::filedAtMs))
            .toList();
    due.keySet().retainAll(open);
    open.forEach(complaint -> due.putIfAbsent(complaint, new TreeMap<>()));
    for (int seat = 0; seat < Genesis.PARTIES && !open.isEmpty(); seat++) {
      if (busySeats.add(seat)) {
        new Round(seat, status.seats(genesis), open.iterator()).nextComplaint();
      }
    }
  }

  /** One try at bringing one node all that it lacks. */
  private final class Round {
    private final int seat;
    private final Seats seats;
    private final Iterator<Complaint> complaints;

    Round(int seat, Seats seats, Iterator<Complaint> complaints) {
      this.seat = seat;
      this.seats = seats;
      this.complaints = complaints;
    }

    void nextComplaint() {
      if (complaints.hasNext()) {
        send(new Delivery(complaints.next(), List.of(), List.of()), -1);
      } else {
        busySeats.remove(seat);
      }
    }

    /** A node's place is its next slot plus its next page. It must get beyond {@code lastPlace}. */
    private void send(Delivery delivery, long lastPlace) {
      var _ =
          board
              .askParty(seat, BoardCalls.DELIVER, delivery)
              .thenAccept(
                  reply -> loop.execute(() -> take(delivery.complaint(), lastPlace, reply)));
    }

    private void take(Complaint complaint, long lastPlace, Optional<Delivery.Reply> reply) {
      SortedMap<Integer, PartySignature> holders = due.get(complaint);
      long next = reply.map(its -> Parcel.startOf(its.nextSlot())).orElse(lastPlace);
      int page = reply.map(Delivery.Reply::nextPage).orElse(0);
      Optional<PartySignature> holder = reply.flatMap(Delivery.Reply::holder);
      if (holders == null || next + page <= lastPlace) {
        nextComplaint();
      } else if (holder.isPresent()) {
        holders.put(seat, holder.get());
        closeIfHeld(complaint, holders);
        nextComplaint();
      } else {
        load(complaint, next, page);
      }
    }

    /** All are checked each time, since a seat may have changed hands. */
    private void closeIfHeld(Complaint complaint, SortedMap<Integer, PartySignature> holders) {
      byte[] message = complaint.signedBytes(genesis);
      holders
          .entrySet()
          .removeIf(
              its ->
                  its.getValue().party() != its.getKey()
                      || !seats.verifies(its.getValue(), message));
      if (holders.size() >= Genesis.QUORUM) {
        var _ =
            board.askAll(
                BoardCalls.COMPLAIN,
                new ComplaintItem.Close(complaint, List.copyOf(holders.values())));
      }
    }

    private void load(Complaint complaint, long from, int page) {
      Function<Archive, Optional<Delivery>> next =
          complaint.covers(Windows.windowOf(from))
              ? archive -> parcelsFrom(from, complaint, archive)
              : archive -> pagesFrom(page, complaint, archive);
      Consumer<Delivery> sending =
          its ->
              send(
                  its,
                  (its.parcels().isEmpty() ? from : its.parcels().getLast().firstSlot())
                      + (its.pages().isEmpty() ? page : its.pages().getLast().index()));
      worker.execute(
          () ->
              ColdRead.OWN.run(
                  () -> reader.read(next),
                  worker,
                  read -> loop.execute(() -> read.ifPresentOrElse(sending, this::nextComplaint))));
    }
  }

  private static Optional<Delivery> pagesFrom(int from, Complaint complaint, Archive archive) {
    List<CountsPage> pages = new ArrayList<>();
    int end = Math.min(complaint.pages(), from + Delivery.MAX_PARCELS);
    for (int bytes = 0; from + pages.size() < end && bytes < ENOUGH_BYTES_FOR_A_CALL; ) {
      Optional<CountsPage> page =
          archive.prove(_ -> archive.countsPage(from + pages.size(), complaint.from()));
      if (page.isEmpty()) {
        break;
      }
      pages.add(page.get());
      bytes += page.get().toBytes().length;
    }
    return pages.isEmpty()
        ? Optional.empty()
        : Optional.of(new Delivery(complaint, List.of(), pages));
  }

  /** The next parcels, which are none in a run of empty windows. */
  private static Optional<Delivery> parcelsFrom(long from, Complaint complaint, Archive archive) {
    List<Parcel> parcels = new ArrayList<>();
    long slot = from;
    int bytes = 0;
    for (int step = 0;
        step < Delivery.MAX_PARCELS
            && bytes < ENOUGH_BYTES_FOR_A_CALL
            && complaint.covers(Windows.windowOf(slot));
        step++) {
      long first = slot;
      Optional<WindowRecord> window = archive.prove(_ -> archive.record(Windows.windowOf(first)));
      if (window.isEmpty()) {
        break;
      }
      int size = Parcel.sizeAt(first, window.get());
      if (size > 0) {
        Optional<EntryPage> page = archive.prove(prover -> prover.entries(first, size));
        if (page.filter(its -> its.bodies().size() == size).isEmpty()) {
          break;
        }
        parcels.add(new Parcel(first, page.get()));
        bytes += page.get().toBytes().length;
      }
      slot = Parcel.after(first, window.get());
    }
    return slot > from
        ? Optional.of(new Delivery(complaint, parcels, List.of()))
        : Optional.empty();
  }
}
