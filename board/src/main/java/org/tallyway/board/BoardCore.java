package org.tallyway.board;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.Member;
import org.tallyway.board.assembly.Ordering;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.assembly.chain.Storage;
import org.tallyway.board.block.Block;
import org.tallyway.board.certify.Certifier;
import org.tallyway.board.certify.Tip;
import org.tallyway.board.certify.Tips;
import org.tallyway.board.lead.CensorshipGuard;
import org.tallyway.board.lead.FoundingRequests;
import org.tallyway.board.lead.Intake;
import org.tallyway.board.lead.Proposer;
import org.tallyway.board.lead.RestartGrace;
import org.tallyway.board.lead.SharedCalendar;
import org.tallyway.board.seat.Roster;
import org.tallyway.board.serve.BoardService;
import org.tallyway.board.serve.Depot;
import org.tallyway.board.serve.Desk;
import org.tallyway.board.serve.FoundingService;
import org.tallyway.board.serve.MarkService;
import org.tallyway.board.serve.ParcelStore;
import org.tallyway.board.serve.Peers;
import org.tallyway.board.serve.Relay;
import org.tallyway.board.serve.Submissions;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.Head;
import org.tallyway.client.board.marks.MarkCall;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.ledgerapi.NoteCall;
import org.tallyway.ledgerapi.NoteKeeper;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * One board node, handed its world: it replicates blocks, certifies them, leads in turn, and
 * serves.
 */
public final class BoardCore implements Member {
  private static final Duration VOTE_REPEAT = Duration.ofMillis(250);

  /**
   * What a node is given.
   *
   * @param trust as it is now, for the board's nodes
   * @param key this node's own, which says which of them it is
   * @param publicLoop carries the public's items between nodes; it may be the same loop
   * @param random must be unguessable outside tests
   * @param workers makes a named executor for work that must stay off the loop
   * @param demandLineBytes the heap for demands that wait on the leader, for each kind of receipt
   */
  public record World(
      Supplier<Trust> trust,
      SigningKey key,
      Loop loop,
      Loop publicLoop,
      RandomGenerator random,
      Ordering.Factory ordering,
      Rpc rpc,
      Path dataDir,
      Storage storage,
      Function<String, Executor> workers,
      Metrics metrics,
      long demandLineBytes,
      Duration electionTimeout) {
    public Genesis genesis() {
      return trust.get().genesis();
    }
  }

  private final World world;
  private final Roster roster;
  private final Tips tips;
  private final Certifier certifier;
  private final BoardMetrics metrics;
  private final Ordering replica;
  private final CensorshipGuard censorshipGuard;
  private final SharedCalendar calendar;
  private final FoundingRequests foundings;
  private final RestartGrace grace;
  private final Proposer proposer;
  private final BoardService service;
  private final MarkService marks;
  private final NoteKeeper notes;
  private final Loop.Timer repeats;
  private final ParcelStore parcels;
  private final Loop.Timer tidying;
  private volatile @Nullable BoardStore store;

  /** Call it on the loop. */
  public BoardCore(World world) {
    this.world = world;
    Loop loop = world.loop();
    // This opens the peer port. A node that answered without it would pass for an older release.
    world.rpc().serve(MarkCall.METHOD, loop, this::takeMarkCall);
    roster = new Roster(world.trust(), world.key().publicKey());
    var assemblyWorld =
        new AssemblyWorld(
            world.genesis(),
            roster,
            world.key(),
            loop,
            world.rpc(),
            world.random(),
            world.dataDir(),
            world.storage(),
            world.workers(),
            world.metrics(),
            world.electionTimeout());
    replica = world.ordering().open(assemblyWorld, this);
    Peers peers = new Peers(roster, world.rpc(), loop, world.publicLoop());
    Intake intake = new Intake(world.genesis(), world.demandLineBytes(), world.metrics());
    tips = new Tips(loop);
    certifier =
        new Certifier(
            world.genesis(),
            roster.self(),
            world.key(),
            loop,
            world.metrics(),
            peers::broadcast,
            this::certified);
    calendar = new SharedCalendar(assemblyWorld, peers.urgent());
    foundings = new FoundingRequests(loop);
    grace = new RestartGrace(world.genesis(), loop, () -> store, this::wakeProposer);
    world.rpc().serve(BoardCalls.READY.method(), loop, this::takeReady);
    proposer =
        new Proposer(world.genesis(), loop, world.random(), replica, tips, intake, calendar, grace);
    Runnable onAdmitted = () -> loop.execute(proposer::wake);
    censorshipGuard =
        new CensorshipGuard(
            assemblyWorld,
            replica,
            () -> replica.isAssembled() && replica.serving() ? store : null,
            intake,
            onAdmitted);
    Desk desk = new Desk(loop, replica, tips, () -> store, world.workers());
    Relay relay = new Relay(desk, replica, intake, censorshipGuard, peers, onAdmitted);
    parcels = new ParcelStore(world.storage(), world.dataDir().resolve("parcels"));
    var depot = new Depot(world.genesis(), world.key(), parcels);
    tidying =
        loop.every(Duration.ofMillis(world.genesis().timing().demandMs()), () -> depot.tidy(desk));
    service = new BoardService(desk, new Submissions(world.genesis(), desk, relay), depot, peers);
    marks = new MarkService(world.trust(), world.key(), desk, relay);
    notes =
        new NoteKeeper(
            loop,
            world.workers().apply("board-notes"),
            name -> world.storage().files(world.dataDir().resolve(NoteKeeper.DIRECTORY)).open(name),
            (node, shard) ->
                world.trust().get().group(Role.LEDGER, shard).stream()
                    .anyMatch(member -> member.name().equals(node)));
    world.rpc().serve(NoteCall.METHOD, loop, notes::answer);
    new FoundingService(
            world.genesis(), desk, relay, founding -> loop.execute(() -> foundings.heard(founding)))
        .addTo(peers);
    metrics = new BoardMetrics(world.metrics(), world.genesis(), tips, () -> requireNonNull(store));
    peers.onVote(certifier::receive);
    repeats = loop.every(VOTE_REPEAT, certifier::repeatIfQuiet);
  }

  public Ordering replica() {
    return replica;
  }

  public BoardService service() {
    return service;
  }

  public Health health() {
    Optional<String> obstacle = obstacle();
    return new Health(obstacle.isEmpty(), replica.leading(), obstacle.orElse(""));
  }

  private Optional<String> obstacle() {
    if (roster.isRetired()) {
      return Optional.of("Its seat has gone to another node. Stop this one once that is ready.");
    }
    if (!replica.serving()) {
      return Optional.of("catching up with the other board nodes");
    }
    if (tips.newest().filter(tips::isFresh).isEmpty()) {
      if (grace.holds()) {
        return Optional.of(
            "board time stands still for a while, until these lanes of the log are back: "
                + grace.awaited());
      }
      return Optional.of("no recent certificate: 4 board nodes must be in touch");
    }
    if (grace.holds()) {
      return Optional.of("finding out whether the board is at work, or waits for the log");
    }
    return replica.inTouch() ? Optional.empty() : Optional.of(replica.outOfTouch());
  }

  /** Hands over, persists and stops. It blocks, so not on the loop. */
  public void close() {
    world.loop().execute(repeats::cancel);
    world.loop().execute(censorshipGuard::stop);
    world.loop().execute(calendar::stop);
    world.loop().execute(tidying::cancel);
    parcels.close();
    notes.close();
    replica.close();
  }

  @Override
  public void leadershipGained() {
    proposer.lead();
    censorshipGuard.leadershipGained();
  }

  @Override
  public void leadershipLost() {
    proposer.stop();
  }

  @Override
  public void servingChanged(boolean serving) {
    if (serving) {
      grace.serving();
      certifier.sign(requireNonNull(store).head());
    } else {
      certifier.forget();
      tips.withdraw();
    }
  }

  @Override
  public void opened(BoardStore current) {
    store = current;
  }

  @Override
  public void termBegan() {
    censorshipGuard.termBegan();
    // No leader is to blame for a grace, so none may then date a block as it likes.
    if (!grace.holds()) {
      calendar.termBegan();
    }
    foundings.termBegan();
  }

  @Override
  public boolean confirms(Block block) {
    return calendar.admits(block.utcMs()) && foundings.cover(block) && grace.admits(block);
  }

  @Override
  public boolean objectsTo(BoardStore proposed) {
    return censorshipGuard.objectsTo(proposed);
  }

  @Override
  public Optional<String> grievance() {
    return censorshipGuard.grievance().or(foundings::grievance);
  }

  @Override
  public void applied(Head head, byte[] raw) {
    Block block = Block.parse(raw);
    proposer.committed();
    calendar.applied();
    grace.applied(block);
    censorshipGuard.applied(block);
    metrics.count(block);
    if (replica.serving()) {
      certifier.sign(head);
    }
  }

  private void takeMarkCall(RpcRequest request) {
    marks.answer(request);
  }

  private void takeReady(RpcRequest request) {
    grace.laneIsBack(BoardCalls.READY.asked().parse(request.body()).request());
    request.reply(new byte[0]);
  }

  private void wakeProposer() {
    proposer.wake();
  }

  /** Later, so that no waiter and no proposal runs inside the replica's call to the machine. */
  private void certified(Tip tip) {
    world
        .loop()
        .execute(
            () -> {
              if (replica.serving()) {
                grace.certified(tip.head());
                tips.publish(tip);
                replica.certified(tip.head());
                proposer.wake();
              }
            });
  }
}
