package org.tallyway.sandbox.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.ceremony.Joining;
import org.tallyway.ceremony.Proposal;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Seat;
import org.tallyway.ceremony.Signing;
import org.tallyway.client.amend.AmendmentSubmitter;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.replication.GroupMarker;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Countersigned;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;

/**
 * Grows a sandbox deployment by the amendments that a real one would make, playing every party.
 * Each machine's copy of the directory comes to the same amendments, and every step is safe to
 * repeat.
 */
public final class Growth {
  /** Enough for nodes to read new files. What is lacking after it is on another machine. */
  private static final Duration PATIENCE_WITH_OTHER_MACHINES = Duration.ofSeconds(5);

  private final Path directory;
  private final Shape wanted;
  private Optional<SeatChange> seatChange = Optional.empty();

  /** Refuses a shape that the deployment cannot grow into. */
  public Growth(Path directory, Shape wanted) {
    this.directory = directory;
    this.wanted = wanted;
    Shape now = Shape.of(trust());
    if (wanted.port() != now.port()
        || wanted.replicas() != now.replicas()
        || wanted.watches() != now.watches()
        || wanted.gateways() < now.gateways()
        || wanted.lanes() < now.lanes()
        || wanted.shards() < now.shards()
        || wanted.banks() < now.banks()
        || wanted.watchProcesses() < now.watchProcesses()) {
      throw new ConfigException(
          directory,
          "its cluster has --port %d --replicas %d --watches %d, which are fixed, and --gateways %d --lanes %d --shards %d --banks %d --watch-processes %d, which can only grow"
              .formatted(
                  now.port(),
                  now.replicas(),
                  now.watches(),
                  now.gateways(),
                  now.lanes(),
                  now.shards(),
                  now.banks(),
                  now.watchProcesses()),
          "Leave those options out, or give another --dir.");
    }
  }

  /**
   * Writes the new nodes' files and the new banks' keys. It starts nothing.
   *
   * @param places machines for a role's new nodes, in place of those that its old ones are on
   */
  public void prepare(Map<Role, List<String>> places) throws IOException {
    SeatChange.takeUpEnacted(directory, trust());
    Trust before = trust();
    Shape now = Shape.of(before);
    List<Seat> seats = wanted.seats(Hosts.of(before, places));
    List<Seat> gateways = unlisted(seats, Role.GATEWAY, before).toList();
    List<Seat> logs =
        unlisted(seats, Role.LOG, before).filter(seat -> seat.group() >= now.lanes()).toList();
    List<Seat> ledgers =
        unlisted(seats, Role.LEDGER, before).filter(seat -> seat.group() >= now.shards()).toList();
    List<Seat> watches =
        unlisted(seats, Role.WATCH, before)
            .filter(seat -> seat.group() >= now.watchProcesses())
            .toList();
    Stream.of(gateways, logs, ledgers, watches)
        .flatMap(List::stream)
        .filter(_ -> isOnOneMachine(seats))
        .forEach(seat -> Ports.requireFree(seat, "Stop what uses it, and run this again."));
    PartyDirectory operator = PartyDirectory.within(directory, Rehearsal.OPERATOR);
    PartyDirectory payments = PartyDirectory.within(directory, Rehearsal.PAYMENTS);
    if (wanted.gateways() > now.gateways()) {
      LocalCluster.publish(directory, Joining.addNodes(payments, gateways));
    }
    watches.stream()
        .collect(Collectors.groupingBy(Rehearsal::partyOf, TreeMap::new, Collectors.toList()))
        .forEach(
            (party, own) ->
                LocalCluster.publish(
                    directory, Joining.addNodes(PartyDirectory.within(directory, party), own)));
    if (!logs.isEmpty()) {
      LocalCluster.publish(directory, Joining.addGroups(operator, logs, GroupMarker::write));
    }
    if (!ledgers.isEmpty()) {
      LocalCluster.publish(directory, Joining.addGroups(payments, ledgers, GroupMarker::write));
    }
    Trust after = trust();
    LocalCluster.fitToMachine(
        directory,
        after.nodes().stream().filter(node -> before.node(node.name()).isEmpty()).toList());
    newBanks(after).forEach(bank -> Rehearsal.prepareBank(directory, after, bank));
  }

  /** Also gives that board node's seat to a new party, unless it has lost it already. */
  public void replace(String boardNode, LocalCluster here) {
    seatChange = Optional.of(new SeatChange(directory, boardNode, here));
  }

  /** Whether, by the directory's trust file, an amendment is still to be made. */
  public boolean isUnfinished() {
    return next(trust()).isPresent();
  }

  /**
   * Makes the next amendment, or finds that another machine has, and saves it in the directory.
   *
   * @param whole whether every node is on this machine. If so, whatever stands in the way is fatal.
   * @return what other machines must do first; empty if it got further
   */
  public List<String> advance(Loop loop, boolean whole, Duration patience)
      throws InterruptedException {
    Trust before = trust();
    var submitter = new AmendmentSubmitter(before, loop);
    submitter.catchUp();
    List<String> obstacles = List.of();
    if (submitter.trust().charter().equals(before.charter())) {
      Countersigned amendment =
          Signing.sign(
              Countersigned.bare(next(before).orElseThrow().numbered(before, 0)),
              before,
              directory);
      boolean waits = whole || shardsAreForming(amendment.signed().change(), before, loop);
      obstacles =
          switch (submitter.submit(amendment, waits ? patience : PATIENCE_WITH_OTHER_MACHINES)) {
            case AmendmentSubmitter.Result.InForce _ -> List.of();
            case AmendmentSubmitter.Result.NotReady(List<String> reasons) -> reasons;
            case AmendmentSubmitter.Result.Unknown(String why) ->
                List.of("It is not certain: " + why + ".");
            case AmendmentSubmitter.Result.Refused(String why) ->
                List.of("It was refused: " + why + ".");
          };
    }
    if (!submitter.trust().charter().equals(before.charter())) {
      LocalCluster.publish(directory, submitter.trust());
      return List.of();
    }
    if (whole) {
      throw new ClusterException(
          "the cluster has not finished growing",
          String.join(" ", obstacles) + " Then run this again.");
    }
    return obstacles;
  }

  /**
   * New shards come first: they wait for no other machine, and each can then start its replicas.
   */
  private Optional<Proposal> next(Trust trust) {
    PartyDirectory banks = PartyDirectory.within(directory, Rehearsal.BANKS);
    return listedGroups(trust, Role.LEDGER)
        .or(() -> newBanks(trust).findFirst().map(bank -> Proposal.addBank(banks, bank)))
        .or(() -> listedGroups(trust, Role.LOG))
        .or(() -> useOfIdleShards(trust))
        .or(() -> seatChange.flatMap(change -> change.next(trust)));
  }

  private static Optional<Proposal> listedGroups(Trust trust, Role role) {
    return trust.nodes(role).stream().anyMatch(trust::awaitsAmendment)
        ? Optional.of(Proposal.addGroups(trust, role))
        : Optional.empty();
  }

  /** Whether only time is lacking: every machine has started its replicas, which must now form. */
  private static boolean shardsAreForming(Change change, Trust trust, Loop loop) {
    int inUse = ShardMap.of(trust.genesis(), trust.charter().summary()).count();
    List<Node> added =
        trust.nodes(Role.LEDGER).stream().filter(node -> node.group() >= inUse).toList();
    return change instanceof Change.UseShards
        && Readiness.ask(HttpClient.open(loop, HttpClient.Settings.forNodes(() -> trust)), added)
            .stream()
            .allMatch(Readiness::reachable);
  }

  private static Optional<Proposal> useOfIdleShards(Trust trust) {
    return ShardMap.of(trust.genesis(), trust.charter().summary()).count() < trust.shards()
        ? Optional.of(Proposal.of(new Change.UseShards(trust.shards())))
        : Optional.empty();
  }

  /** Banks of other names count towards the number. */
  private Stream<String> newBanks(Trust trust) {
    return Rehearsal.bankNames(wanted.banks()).stream()
        .filter(bank -> trust.bank(bank).isEmpty())
        .limit(Math.max(0, wanted.banks() - trust.banks().size()));
  }

  private static Stream<Seat> unlisted(List<Seat> seats, Role role, Trust trust) {
    return seats.stream().filter(seat -> seat.role() == role && trust.node(seat.name()).isEmpty());
  }

  /** Otherwise each machine checks its own ports, as it starts its nodes. */
  private static boolean isOnOneMachine(List<Seat> seats) {
    return seats.stream().map(seat -> seat.http().host()).distinct().count() == 1;
  }

  private Trust trust() {
    return Trust.read(new PartyDirectory(directory).trust());
  }
}
