package org.tallyway.log.issue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.tallyway.client.gateway.Guess;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.state.Draft;
import org.tallyway.log.state.Fate;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;

/**
 * Works out which leaf each payout will get while its command is on its way to the quorum, so that
 * the ledger can make ready meanwhile. A wrong guess costs only the time that a right one saves.
 * Used on the replica's loop.
 */
public final class Guesser {
  /**
   * A guess costs a sync and two calls, so it does not pay unless the quorum is on another site.
   */
  public static final Duration USUAL_WORTH = Duration.ofMillis(8);

  /** 30,000 a second over 30 ms. A busier lane waits for processors more than for its quorum. */
  private static final int IN_FLIGHT_LIMIT = 1024;

  /** A command that is not complete yet. */
  private static final class Flight {
    private final Object command;
    private final long firstWindow;
    private final int size;
    private final List<Leaf> expected = new ArrayList<>(0);

    private Flight(Object command, long firstWindow, int size) {
      this.command = command;
      this.firstWindow = firstWindow;
      this.size = size;
    }

    private long firstSlot(long free) {
      return Math.max(free, Windows.firstSlot(firstWindow));
    }
  }

  private final Lane lane;
  private final Duration worth;
  private final Consumer<List<Guess>> gateways;
  private final Deque<Flight> flights = new ArrayDeque<>();

  /** The last ordinal expected for each tag in flight. */
  private final Map<Hash, Long> ordinals = new HashMap<>();

  /** The first slot that was free before the oldest flight. */
  private long free;

  /**
   * @param worth the least distance to the quorum for which to guess
   */
  public Guesser(Lane lane, Duration worth, Consumer<List<Guess>> gateways) {
    this.lane = lane;
    this.gateways = gateways;
    this.worth = worth;
  }

  /**
   * Notes a command as it leaves.
   *
   * @param command stands for it until it has ended
   * @param firstWindow all before it will be closed when the command is applied
   */
  void leaves(Object command, LaneMachine machine, long firstWindow, List<List<Ticket>> requests) {
    if (flights.isEmpty()) {
      free = machine.nextSlot();
    }
    var flight = new Flight(command, firstWindow, requests.stream().mapToInt(List::size).sum());
    if (lane.replica().quorumDistance().compareTo(worth) >= 0
        && ordinals.size() < IN_FLIGHT_LIMIT) {
      guess(machine, flight, requests);
    }
    flights.add(flight);
  }

  private void guess(LaneMachine machine, Flight flight, List<List<Ticket>> requests) {
    long slot = free;
    for (Flight earlier : flights) {
      slot = earlier.firstSlot(slot) + earlier.size;
    }
    slot = flight.firstSlot(slot);
    var guesses = new ArrayList<Guess>();
    for (List<Ticket> tickets : requests) {
      // Any decision moves its account's ordinal on, but following a file would cost too much.
      if (tickets.size() <= Priority.LONGEST_INSTANT_LIST
          || tickets.stream().anyMatch(Ticket::hurried)) {
        for (int i = 0; i < tickets.size(); i++) {
          Ticket ticket = tickets.get(i);
          Leaf leaf = expect(machine, slot + i, ticket.draft());
          flight.expected.add(leaf);
          if (ticket.hurried()) {
            guesses.add(
                new Guess(
                    new SlotId(lane.number(), leaf.slot()), leaf.hash(), ticket.handling().bank()));
          }
        }
      }
      slot += tickets.size();
    }
    if (!guesses.isEmpty()) {
      gateways.accept(guesses);
    }
  }

  private Leaf expect(LaneMachine machine, long slot, Draft draft) {
    long applied = machine.store().archive().ordinals().last(draft.tag());
    long ordinal = Math.max(applied, ordinals.getOrDefault(draft.tag(), 0L)) + 1;
    ordinals.put(draft.tag(), ordinal);
    return new Leaf(slot, draft.tag(), ordinal, draft.commitment());
  }

  /** {@code fates} is empty unless the command was applied. */
  @SuppressWarnings("ReferenceEquality") // Two commands may be equal.
  void ended(Object command, List<Fate> fates) {
    flights.stream()
        .filter(flight -> flight.command == command)
        .findFirst()
        .ifPresent(flight -> landed(flight, fates));
  }

  private void landed(Flight flight, List<Fate> fates) {
    flights.remove(flight);
    flight.expected.forEach(leaf -> ordinals.remove(leaf.tag(), leaf.ordinal()));
    for (Fate fate : fates.reversed()) {
      if (fate instanceof Fate.Placed(var batch, int position)) {
        free = batch.leaf(position).slot() + 1;
        return;
      }
    }
  }
}
