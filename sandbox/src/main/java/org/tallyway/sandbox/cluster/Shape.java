package org.tallyway.sandbox.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Seat;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;

/**
 * How many nodes a sandbox deployment has, and where they listen.
 *
 * @param port the first of the {@value #PORTS} ports that it may use
 */
public record Shape(
    int port,
    int gateways,
    int replicas,
    int lanes,
    int shards,
    int banks,
    int watches,
    int watchProcesses) {
  public static final int PORTS = 1000;
  public static final Shape DEFAULT = new Shape(7000, 3, 3, 1, 1);

  private static final int USUAL_WATCHES = 2;
  private static final int MAX_WATCHES = 5;
  private static final int MAX_REPLICAS = 7;
  private static final int MAX_BANKS = 200;
  private static final int FIRST_FREE_PORT = 1024;
  private static final int LAST_PORT = 65_535;

  // Offsets from the first port. A replicated role's peer ports follow its HTTP ports.
  private static final int BOARD_AT = 0;
  private static final int BOARD_SPAN = 10;
  private static final int WATCH_AT = 20;
  private static final int BANK_AT = 30;
  private static final int NEWCOMER_AT = 40;
  private static final int NEWCOMER_SPAN = 15;
  private static final int WATCH_PARTS_AT = 70;
  private static final int LOG_AT = 100;
  private static final int LEDGER_AT = 300;
  private static final int GROUPS_SPAN = 100;
  private static final int GATEWAY_AT = 500;

  public Shape {
    within("--port", port, FIRST_FREE_PORT, LAST_PORT + 1 - PORTS);
    within("--gateways", gateways, 1, PORTS - GATEWAY_AT);
    within("--replicas", replicas, 1, MAX_REPLICAS);
    within("--lanes", lanes, 1, Math.min(Genesis.MAX_LANES, GROUPS_SPAN / replicas));
    within("--shards", shards, 1, Math.min(Genesis.MAX_SHARDS, GROUPS_SPAN / replicas));
    within("--banks", banks, 1, MAX_BANKS);
    within("--watches", watches, USUAL_WATCHES, MAX_WATCHES);
    within("--watch-processes", watchProcesses, 1, 1 + (LOG_AT - WATCH_PARTS_AT) / watches);
  }

  /** With the usual banks and watches, and one process for each watch. */
  public Shape(int port, int gateways, int replicas, int lanes, int shards) {
    this(port, gateways, replicas, lanes, shards, Rehearsal.USUAL_BANKS, USUAL_WATCHES, 1);
  }

  /** The shape that a sandbox deployment has now, or will have once a growth under way ends. */
  public static Shape of(Trust trust) {
    return new Shape(
        trust.nodes(Role.BANK).getFirst().httpAddress().port() - BANK_AT,
        trust.nodes(Role.GATEWAY).size(),
        trust.group(Role.LOG, 0).size(),
        groups(trust, Role.LOG),
        groups(trust, Role.LEDGER),
        trust.banks().size(),
        watches(trust),
        groups(trust, Role.WATCH));
  }

  /** Leaves out any that a party has added under a name of its own. */
  private static int watches(Trust trust) {
    int count = USUAL_WATCHES;
    while (count < MAX_WATCHES && trust.node("watch-" + count).isPresent()) {
      count++;
    }
    return count;
  }

  private static int groups(Trust trust, Role role) {
    return 1 + trust.nodes(role).stream().mapToInt(Node::group).max().orElseThrow();
  }

  public Shape at(int otherPort) {
    return new Shape(otherPort, gateways, replicas, lanes, shards, banks, watches, watchProcesses);
  }

  public List<Seat> seats(Hosts hosts) {
    var seats = new Seating(hosts);
    seats.add(Role.BOARD, Genesis.PARTIES, BOARD_AT, BOARD_SPAN, i -> "board-" + i);
    seats.add(Role.LOG, lanes * replicas, LOG_AT, GROUPS_SPAN, i -> replica("log", i));
    seats.add(Role.LEDGER, shards * replicas, LEDGER_AT, GROUPS_SPAN, i -> replica("ledger", i));
    seats.add(Role.GATEWAY, gateways, GATEWAY_AT, 0, i -> "gateway-" + i);
    seats.add(Role.WATCH, watches, WATCH_AT, 0, i -> "watch-" + i);
    seats.add(Role.BANK, 1, BANK_AT, 0, _ -> "bank");
    seats.add(
        Role.WATCH,
        watches * (watchProcesses - 1),
        WATCH_PARTS_AT,
        0,
        i -> Seat.partOf("watch-" + i % watches, 1 + i / watches));
    return List.copyOf(seats.all);
  }

  /** The board node that takes over a seat after so many others have. */
  Seat newcomer(int earlier, String host) {
    var http = new Address(host, port + NEWCOMER_AT + earlier % NEWCOMER_SPAN);
    return Seat.of("board-" + (Genesis.PARTIES + earlier), http, http.port() + NEWCOMER_SPAN);
  }

  private String replica(String role, int index) {
    return role + "-" + index / replicas + "-" + index % replicas;
  }

  private static void within(String option, int value, int least, int most) {
    if (value < least || value > most) {
      throw new ConfigException(
          option, value + " is out of range", "Give " + least + " to " + most + ".");
    }
  }

  private final class Seating {
    private final Hosts hosts;
    private final List<Seat> all = new ArrayList<>();

    Seating(Hosts hosts) {
      this.hosts = hosts;
    }

    void add(Role role, int count, int offset, int peerOffset, IntFunction<String> name) {
      int inRole = (int) all.stream().filter(seat -> seat.role() == role).count();
      for (int i = 0; i < count; i++) {
        Address http = new Address(hosts.hostOf(role, inRole + i, all.size()), port + offset + i);
        all.add(Seat.of(name.apply(i), http, http.port() + peerOffset));
      }
    }
  }
}
