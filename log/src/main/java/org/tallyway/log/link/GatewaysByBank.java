package org.tallyway.log.link;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;

/**
 * Sends each row to a gateway that serves its bank and has room for it. A {@code wrong_bank} may be
 * about the bank or about one payment, so it rules a gateway out only for that row. For the bank's
 * others the gateway is merely the last choice. So is one that has called the bank down, since it
 * may be cut off from it. Used on one loop.
 */
final class GatewaysByBank {
  /** A bank that is full or down gets this many rows now and then, to learn when that ends. */
  private static final int PROBE_ROWS = 32;

  private static final Duration PROBE_PAUSE = Duration.ofMillis(250);

  /** Rows that are out bring reports by themselves, unless their bank holds them long. */
  private static final long PROBE_PAUSE_WITH_ROWS_OUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long STANDING_LASTS_NANOS = Duration.ofMillis(1).toNanos();
  private static final int MOST_REFUSED_ROWS = 100_000;

  /** The rows of a frame that go to one gateway. {@code banks} is by position. */
  record Share(LinkedGateway gateway, BitSet positions, @Nullable BankRoom[] banks) {}

  private record Doubter(String bank, LinkedGateway gateway) {}

  private record Standing(int room, boolean isFull, long at) {}

  private final Loop loop;
  private final LinkedGateways gateways;
  private final Reserves reserves;

  /** The gateways that have refused a row as {@code wrong_bank}. */
  private final LinkedHashMap<SlotId, Set<LinkedGateway>> refusals = new LinkedHashMap<>();

  /** The gateway that has just called a row in doubt. It may be alone in that, as by its clock. */
  private final LinkedHashMap<SlotId, LinkedGateway> doubts = new LinkedHashMap<>();

  /** By bank, until rows leave or are taken. The dispatcher asks for each row. */
  private final Map<String, Standing> standings = new HashMap<>();

  private final List<Runnable> listeners = new ArrayList<>();
  private boolean telling;
  private boolean awaitingProbe;

  GatewaysByBank(Loop loop, LinkedGateways gateways) {
    this.loop = loop;
    this.gateways = gateways;
    reserves = new Reserves(gateways);
  }

  /** Counts the rows as being at their gateways. */
  List<Share> divide(Frame frame, Priority priority) {
    if (priority == Priority.BULK) {
      standings.clear();
    }
    gateways.beginAt(frame.batch().header().message().lane());
    List<LinkedGateway> working = gateways.atWork(_ -> true);
    LinkedGateway usual = gateways.forFrame(working);
    usual = priority == Priority.INSTANT ? gateways.forTrial(working).orElse(usual) : usual;
    long now = loop.nanoTime();
    List<Share> shares = new ArrayList<>(1);
    Map<String, LinkedGateway> byBank = new HashMap<>();
    Map<Doubter, LinkedGateway> instead = new HashMap<>();
    BitSet positions = frame.positions();
    Queue<LinkedGateway> seats = reserves.forFrame(usual, priority, positions.cardinality());
    for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1)) {
      String bank = frame.banks().apply(at);
      Set<LinkedGateway> refused =
          refusals.isEmpty() ? Set.of() : refusals.getOrDefault(frame.slotAt(at), Set.of());
      LinkedGateway gateway = byBank.isEmpty() ? usual : byBank.getOrDefault(bank, usual);
      LinkedGateway doubter = doubts.isEmpty() ? null : doubts.remove(frame.slotAt(at));
      BankRoom room = roomAt(gateway, bank);
      boolean spared = false;
      if (!refused.isEmpty()) {
        gateway = choose(bank, priority, refused);
        room = roomAt(gateway, bank);
      } else if (doubter != null) {
        gateway = instead.computeIfAbsent(new Doubter(bank, doubter), this::otherThan);
        room = roomAt(gateway, bank);
      } else if (!suits(room, priority, now) && !byBank.containsKey(bank)) {
        gateway = choose(bank, priority, refused);
        room = roomAt(gateway, bank);
        byBank.put(bank, gateway);
      } else if (!seats.isEmpty() && maySpare(room, roomAt(seats.peek(), bank), priority, now)) {
        spared = true;
        gateway = seats.remove();
        room = roomAt(gateway, bank);
      }
      Share share = shareOf(gateway, shares, positions.length());
      share.positions().set(at);
      share.banks()[at] = room;
      gateway.inReserve = spared && (gateway.inReserve || gateway.open == 0);
      gateway.sharedAt = now;
      gateway.open++;
      gateway.untaken++;
      if (priority == Priority.BULK) {
        room.open++;
        room.untaken++;
        room.activeAt = now;
        if (room.hasJustRunOut()) {
          // Another gateway may have some left.
          byBank.put(bank, choose(bank, priority, Set.of()));
        }
      }
    }
    return shares;
  }

  private static Share shareOf(LinkedGateway gateway, List<Share> shares, int length) {
    for (Share share : shares) {
      if (share.gateway().equals(gateway)) {
        return share;
      }
    }
    gateway.shares++;
    shares.add(new Share(gateway, new BitSet(length), new BankRoom[length]));
    return shares.getLast();
  }

  /** A bank with little room would lose some of it to a reserve, which borrows what it needs. */
  private static boolean maySpare(BankRoom usual, BankRoom reserve, Priority priority, long now) {
    return usual.isAmple() && suits(reserve, priority, now);
  }

  private static boolean suits(BankRoom room, Priority priority, long now) {
    return priority == Priority.BULK ? room.room() > 0 : !room.unserved && !room.isLatelyDown(now);
  }

  private LinkedGateway choose(String bank, Priority priority, Set<LinkedGateway> refused) {
    long now = loop.nanoTime();
    Predicate<LinkedGateway> allowed = gateway -> !refused.contains(gateway);
    List<LinkedGateway> able = serving(bank, allowed);
    List<LinkedGateway> suited =
        able.stream().filter(its -> suits(roomAt(its, bank), priority, now)).toList();
    if (!suited.isEmpty()) {
      return gateways.forFrame(suited);
    }
    // None is known to be better, so each is tried in its turn.
    List<LinkedGateway> left = gateways.all().stream().filter(allowed).toList();
    return gateways.inTurn(!able.isEmpty() ? able : left.isEmpty() ? gateways.all() : left);
  }

  private LinkedGateway otherThan(Doubter doubter) {
    List<LinkedGateway> others = serving(doubter.bank, its -> !its.equals(doubter.gateway));
    return others.isEmpty()
        ? choose(doubter.bank, Priority.INSTANT, Set.of())
        : gateways.inTurn(others);
  }

  /** The gateways at work for a bank: the likeliest sort of which any is up. */
  private List<LinkedGateway> serving(String bank, Predicate<LinkedGateway> allowed) {
    long now = loop.nanoTime();
    Predicate<LinkedGateway> serves = allowed.and(its -> !roomAt(its, bank).unserved);
    List<LinkedGateway> working =
        gateways.atWork(serves.and(its -> !roomAt(its, bank).isLatelyDown(now)));
    working = working.isEmpty() ? gateways.atWork(serves) : working;
    return working.isEmpty() ? gateways.atWork(allowed) : working;
  }

  /** Whether a gateway that is up has just had this bank's answer, and has not called it down. */
  boolean isAnswering(String bank) {
    long now = loop.nanoTime();
    return gateways.all().stream()
        .filter(LinkedGateway::isUp)
        .map(gateway -> gateway.banks.get(bank))
        .anyMatch(room -> room != null && room.hasLatelyWorked(now));
  }

  BankRoom roomAt(LinkedGateway gateway, String bank) {
    BankRoom room = gateway.banks.get(bank);
    if (room == null) {
      room = new BankRoom(bank, loop.nanoTime());
      gateway.banks.put(bank, room);
    }
    return room;
  }

  private Standing standingOf(String bank) {
    long now = loop.nanoTime();
    Standing known = standings.get(bank);
    if (known != null && now - known.at() < STANDING_LASTS_NANOS) {
      return known;
    }
    long room = 0;
    boolean full = true;
    for (LinkedGateway gateway : serving(bank, _ -> true)) {
      room += roomAt(gateway, bank).room();
      full &= roomAt(gateway, bank).isFull();
    }
    room = room == 0 && isProbeDue(bank, now) ? PROBE_ROWS : room;
    var standing = new Standing(Math.clamp(room, 0, Integer.MAX_VALUE), full, now);
    standings.put(bank, standing);
    return standing;
  }

  int room(String bank) {
    int room = standingOf(bank).room();
    if (room == 0 && !awaitingProbe) {
      awaitingProbe = true;
      loop.schedule(
          PROBE_PAUSE,
          () -> {
            awaitingProbe = false;
            roomMayHaveGrown();
          });
    }
    return room;
  }

  private boolean isProbeDue(String bank, long now) {
    for (LinkedGateway gateway : gateways.all()) {
      BankRoom room = gateway.banks.get(bank);
      if (room == null) {
        continue;
      }
      long pause = room.open == 0 ? PROBE_PAUSE.toNanos() : PROBE_PAUSE_WITH_ROWS_OUT_NANOS;
      if ((room.untaken > 0 && gateway.isUp()) || now - room.activeAt < pause) {
        return false;
      }
    }
    return true;
  }

  boolean isFull(String bank) {
    return standingOf(bank).isFull();
  }

  void whenRoomGrows(Runnable listener) {
    listeners.add(listener);
  }

  void roomMayHaveGrown() {
    standings.clear();
    if (!telling && !listeners.isEmpty()) {
      telling = true;
      loop.execute(
          () -> {
            telling = false;
            listeners.forEach(Runnable::run);
          });
    }
  }

  /** Notes a {@code wrong_bank}, and says whether every gateway has now refused the row. */
  boolean refused(SlotId slot, LinkedGateway gateway, BankRoom room) {
    Set<LinkedGateway> refused = refusals.computeIfAbsent(slot, _ -> new HashSet<>());
    refused.add(gateway);
    room.unserved = true;
    boolean byAll = refused.containsAll(gateways.all());
    if (byAll) {
      // So it was about the payment.
      refusals.remove(slot);
      gateways.all().forEach(its -> roomAt(its, room.bank).unserved = false);
    } else if (refusals.size() > MOST_REFUSED_ROWS) {
      refusals.pollFirstEntry();
    }
    return byAll;
  }

  /** Those of these rows that only a gateway which is down could still take. */
  BitSet refusedByAllThatAreUp(SlotId first, BitSet positions) {
    var found = new BitSet(0);
    if (!refusals.isEmpty()) {
      List<LinkedGateway> up = gateways.all().stream().filter(LinkedGateway::isUp).toList();
      for (int at = positions.nextSetBit(0); at >= 0; at = positions.nextSetBit(at + 1)) {
        Set<LinkedGateway> refused = refusals.get(new SlotId(first.lane(), first.slot() + at));
        found.set(at, refused != null && refused.containsAll(up));
      }
    }
    return found;
  }

  /** Has each of these rows go to another gateway next. */
  void doubted(SlotId first, BitSet positions, LinkedGateway gateway) {
    forget(first, positions);
    positions.stream()
        .forEach(at -> doubts.put(new SlotId(first.lane(), first.slot() + at), gateway));
    while (doubts.size() > MOST_REFUSED_ROWS) {
      doubts.pollFirstEntry();
    }
  }

  /** These rows have had a last answer. */
  void forget(SlotId first, BitSet positions) {
    if (!refusals.isEmpty()) {
      positions.stream()
          .forEach(at -> refusals.remove(new SlotId(first.lane(), first.slot() + at)));
    }
  }
}
