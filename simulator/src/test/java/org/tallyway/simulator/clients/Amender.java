package org.tallyway.simulator.clients;

import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.tallyway.client.board.BoardClient;
import org.tallyway.protocol.amendment.Change;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.Seats;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Listing;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Party;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Deployment;
import org.tallyway.simulator.cluster.Host;

/** The parties, as they amend the deployment. Each node hears of it in its own time. */
public final class Amender {
  private static final Duration RETRY = Duration.ofMillis(300);

  private final Cluster cluster;
  private final Deployment deployment;
  private final Dice dice;
  private final Journal journal;
  private final Loop loop;
  private final BoardClient board;
  private final BiPredicate<Host, Change> hears;
  private int successors;

  /**
   * @param hears whether a node can learn of a change yet; asked again and again
   */
  public Amender(Cluster cluster, Dice dice, Journal journal, BiPredicate<Host, Change> hears) {
    this.cluster = cluster;
    this.dice = dice;
    this.journal = journal;
    this.hears = hears;
    deployment = cluster.deployment();
    loop = cluster.newLoop();
    board = cluster.board("parties", loop);
  }

  /** Lists the new lanes, and starts them. */
  public void addLanes(int lanes, Runnable done) {
    List<Node> nodes = deployment.nodesToGrow(Role.LOG, lanes);
    enact(
        new Change.AddLanes(lanes),
        Listing.of(nodes),
        () -> {
          nodes.forEach(this::start);
          done.run();
        });
  }

  /** Lists the new shards, starts them, and deals them slots as soon as the board allows. */
  public void addShards(int shards, Runnable done) {
    List<Node> nodes = deployment.nodesToGrow(Role.LEDGER, shards);
    enact(
        new Change.AddShards(shards),
        Listing.of(nodes),
        () -> {
          nodes.forEach(this::start);
          enact(new Change.UseShards(shards), Listing.EMPTY, done);
        });
  }

  /**
   * Waits, as the command does, until four other nodes serve. Tells of the new one as it is listed.
   */
  public void replace(int seat, Consumer<Host> listed) {
    List<Host> board = cluster.group(Role.BOARD, 0);
    Host leaver = board.get(seat);
    if (board.stream()
            .filter(host -> !host.equals(leaver) && host.serves() && !host.lacksState())
            .count()
        < Genesis.QUORUM) {
      loop.schedule(RETRY, () -> replace(seat, listed));
      return;
    }
    leaver.giveNotice();
    Node node = deployment.successor(successors++);
    var party = new Party(node.name().replace("board", "party"), List.of(Role.BOARD), "");
    enact(
        new Change.ReplaceParty(seat, new Genesis.Party(party.name(), node.publicKey())),
        new Listing(1, List.of(party), List.of(node), List.of()),
        () -> listed.accept(start(node)));
  }

  /** Submits the next amendment until the board has enacted it. */
  public void enact(Change change, Listing listing, Runnable done) {
    Runnable paid = journal.owe(Promise.PROGRESS, "the amendment " + change);
    submit(
        signed(change, listing),
        enacted -> {
          journal.note(
              "enacted " + change.getClass().getSimpleName(), "at height " + enacted.height());
          deployment.amend(enacted);
          cluster.hosts().forEach(host -> tell(host, change, deployment.trust()));
          done.run();
          paid.run();
        });
  }

  private Host start(Node node) {
    Host host = cluster.add(node);
    loop.schedule(dice.millis(0, 800), host::start);
    return host;
  }

  private SignedAmendment signed(Change change, Listing listing) {
    Genesis genesis = deployment.genesis();
    SignedAmendment amendment =
        SignedAmendment.propose(
                deployment.trust().charter().amendments().size(), 0, change, listing.toBytes())
            .approvedBy(genesis.operator().account(), Deployment.OPERATOR_KEY, genesis);
    List<Node> seats = deployment.trust().nodes(Role.BOARD);
    int first = dice.between(0, Genesis.PARTIES - Seats.TO_REPLACE);
    for (int seat = first; seat < first + Seats.TO_REPLACE; seat++) {
      amendment = amendment.signedBySeat(seat, deployment.keyOf(seats.get(seat)), genesis);
    }
    return amendment;
  }

  private void submit(SignedAmendment amendment, Consumer<Enacted> enacted) {
    var _ =
        board
            .amend(amendment)
            .thenCompose(_ -> board.amendments(amendment.amendment().number()))
            .whenCompleteAsync(
                (page, _) -> {
                  if (page == null || page.value().isEmpty()) {
                    loop.schedule(RETRY, () -> submit(amendment, enacted));
                  } else {
                    loop.execute(() -> enacted.accept(page.value().getFirst().item()));
                  }
                },
                loop);
  }

  /**
   * Like a real node, it learns only from a board node that serves. A board node also learns of a
   * seat from two that have saved its change.
   */
  private boolean hasSource(Host host, Change change, Trust amended) {
    List<Host> reached =
        cluster.group(Role.BOARD, 0).stream()
            .filter(source -> source.awake() && cluster.links().linked(host, source))
            .toList();
    int count = amended.charter().amendments().size();
    return reached.stream().anyMatch(Host::serves)
        || (host.node().role() == Role.BOARD
            && change instanceof Change.ReplaceParty
            && reached.stream()
                    .filter(source -> host.heard().node(source.name()).isPresent())
                    .filter(source -> source.heard().charter().amendments().size() >= count)
                    .count()
                >= 2);
  }

  private void tell(Host host, Change change, Trust amended) {
    loop.schedule(
        dice.millis(0, dice.oneIn(8) ? 4000 : 500),
        () -> {
          if (host.awake() && hears.test(host, change) && hasSource(host, change, amended)) {
            host.hear(amended);
          } else {
            tell(host, change, amended);
          }
        });
  }
}
