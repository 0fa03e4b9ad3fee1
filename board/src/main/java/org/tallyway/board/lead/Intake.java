package org.tallyway.board.lead;

import static java.util.Objects.requireNonNull;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.rules.Execution;
import org.tallyway.board.rules.Ruling;
import org.tallyway.board.state.BoardStore;
import org.tallyway.client.board.Progress;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.metrics.Metrics;

/**
 * The leader's door. It judges items on the caller's thread, against the newest committed state, so
 * that forgeries cost the loop nothing and only valid items wait.
 */
public final class Intake {
  private static final long OPERATOR_ROOM_BYTES = 1 << 20;
  private static final long FOUNDING_ROOM_BYTES = 64 << 10;
  private static final long EVIDENCE_ROOM_BYTES = 16 << 20;

  /**
   * Holds the answers to a whole default allowance of demands, so the log's are never turned away.
   */
  private static final long ANSWER_ROOM_BYTES = 32 << 20;

  /**
   * An operator that has lost a bond can sign any amount of evidence against that one for nothing.
   * So evidence against the bond that stands has its own line, whose name sorts first and wins each
   * tie.
   */
  private static final String FORFEITING_LINE = "#forfeiting";

  private final Genesis genesis;
  private final Map<WriteKind, WaitingRoom> rooms = new EnumMap<>(WriteKind.class);

  /** {@code demandLineBytes} bounds the heap of the demands that wait with each kind of receipt. */
  public Intake(Genesis genesis, long demandLineBytes, Metrics metrics) {
    this(
        genesis,
        kind ->
            switch (kind) {
              case EMPTY, WINDOWS, ORDERS, AMENDMENTS, MARKS, COMPLAINTS -> OPERATOR_ROOM_BYTES;
              case EVIDENCE -> EVIDENCE_ROOM_BYTES;
              case ANSWERS -> ANSWER_ROOM_BYTES;
              case DEMANDS -> demandLineBytes;
              case FOUNDINGS -> FOUNDING_ROOM_BYTES;
            });
    rooms.forEach(
        (kind, room) ->
            metrics.gauge(
                "tallyway_board_waiting_items",
                "Items that wait for a block on the leader.",
                room::size,
                "kind",
                kind.code()));
  }

  private Intake(Genesis genesis, ToLongFunction<WriteKind> lineBytes) {
    this.genesis = genesis;
    EnumSet.complementOf(EnumSet.of(WriteKind.EMPTY))
        .forEach(kind -> rooms.put(kind, new WaitingRoom(lineBytes.applyAsLong(kind))));
  }

  static Intake withLinesOf(long lineBytes, Genesis genesis) {
    return new Intake(genesis, _ -> lineBytes);
  }

  /**
   * Each item is queued, refused or turned away. One that the board has already counts as queued.
   */
  public List<Progress> admit(BoardStore store, WriteKind kind, List<Bytes> items) {
    require(kind != WriteKind.EMPTY, "an empty block has no items");
    Execution trial = Execution.trial(store, 0, genesis);
    return items.stream().map(item -> admit(trial, kind, item)).toList();
  }

  private Progress admit(Execution trial, WriteKind kind, Bytes item) {
    WaitingRoom room = room(kind);
    try {
      Ticket ticket = Ticket.of(kind, item);
      if (kind == WriteKind.EVIDENCE && trial.wouldForfeit(item)) {
        ticket = new Ticket(FORFEITING_LINE, ticket.subject(), ticket.id(), 0, item);
      }
      // Seals and reservations build on each other, so even one that waits must count in the trial.
      boolean chained = kind == WriteKind.WINDOWS;
      WaitingRoom.Space space = room.spaceFor(ticket);
      if ((space == WaitingRoom.Space.FREE || chained)
          && trial.check(kind, item) instanceof Ruling.Accepted(Runnable effect)) {
        if (chained) {
          effect.run();
        }
        space = room.add(ticket);
      }
      return space == WaitingRoom.Space.FULL ? new Progress.Overloaded() : new Progress.Queued();
    } catch (InvalidException invalid) {
      return new Progress.Refused(invalid.getMessage());
    }
  }

  /** What a leader with no room would say of each item: refused, or queued if the board has it. */
  public List<Progress> judge(BoardStore store, WriteKind kind, List<Bytes> items) {
    Execution trial = Execution.trial(store, 0, genesis);
    return items.stream().map(item -> judge(trial, kind, item)).toList();
  }

  private static Progress judge(Execution trial, WriteKind kind, Bytes item) {
    try {
      if (!(trial.check(kind, Ticket.of(kind, item).item())
          instanceof Ruling.Accepted(Runnable effect))) {
        return new Progress.Queued();
      }
      if (kind == WriteKind.WINDOWS) {
        effect.run();
      }
      return new Progress.Overloaded();
    } catch (InvalidException invalid) {
      return new Progress.Refused(invalid.getMessage());
    }
  }

  /** For items that have been judged already. */
  void admitInsisted(int party, WriteKind kind, List<Bytes> items) {
    items.forEach(item -> room(kind).add(Ticket.of(kind, item).insistedOnBy(party)));
  }

  WaitingRoom room(WriteKind kind) {
    return requireNonNull(rooms.get(kind));
  }

  /** Senders repeat their items until they are certified, so a new leader needs none of these. */
  void clear() {
    rooms.values().forEach(WaitingRoom::clear);
  }
}
