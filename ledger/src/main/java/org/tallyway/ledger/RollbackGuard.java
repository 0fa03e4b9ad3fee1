package org.tallyway.ledger;

import java.lang.System.Logger;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallyway.ledger.store.History;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledger.store.Roster;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.replication.Replica.Holding;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Keeps a shard from granting what a rollback could make it forget. A grant leaves only once a
 * witness has synced a mark past it, and a mark is given only for what is {@linkplain WarmQuorum
 * sure}. A leader without a warm majority hears every witness, begins an era, and opens once they
 * have seen that. Whenever a witness shows a mark that the shard lacks, it stops. On the replica's
 * loop.
 */
final class RollbackGuard {
  private static final Logger LOG = System.getLogger(RollbackGuard.class.getName());

  /**
   * A witness's call waits this long for its answer, unless somebody is waiting for the witness.
   */
  private static final Duration PACE = Duration.ofMillis(80);

  /** The same for a witness that must first wait for a quorum, which may be far away. */
  private static final Duration NEWCOMERS_PACE = Duration.ofMillis(900);

  private static final Duration LONG_SILENCE = Duration.ofSeconds(10);

  /** One spell of leadership, or what is left of one after its warm majority was lost. */
  private final class Spell {
    final WitnessReplies testimony = new WitnessReplies();
    final WarmQuorum quorum = new WarmQuorum(replica, peers);
    final HeldReplies untilSure = new HeldReplies();
    final HeldReplies untilWitnessed = new HeldReplies();
    final Set<Call> waiting = new LinkedHashSet<>();
    boolean eraProposed;

    /** Where its era began, once that is applied. No mark is given out before. */
    long eraIndex = Long.MAX_VALUE;

    /** An entry by which the present roster held. */
    long rosterIndex = Long.MAX_VALUE;

    boolean distrusting;
    boolean revisingRoster;
    boolean greetingStrangers;
    long wantedIndex;
    boolean open;
  }

  private static final class Call {
    final RpcRequest request;
    final Optional<Mark> held;

    /** An open leader gives it no mark before this. */
    long leastIndex;

    Call(RpcRequest request) {
      this.request = request;
      held = Mark.OR_NONE.decode(request.body());
    }
  }

  private final int shard;
  private final Ledger.World world;
  private final Replica<?> replica;
  private final Peers peers;

  private final Supplier<History> history;
  private final BooleanSupplier restored;
  private Spell spell;
  private long witnessHeardAt;

  /**
   * @param history asked only while the replica is serving
   * @param restored whether the disk came from a backup, and has not served since
   */
  RollbackGuard(
      int shard,
      Ledger.World world,
      Replica<?> replica,
      Peers peers,
      Supplier<History> history,
      BooleanSupplier restored) {
    this.restored = restored;
    this.shard = shard;
    this.world = world;
    this.replica = replica;
    this.peers = peers;
    this.history = history;
    spell = new Spell();
  }

  /** Call when this replica gains or loses the lead. */
  void leadershipChanged() {
    Spell former = spell;
    spell = new Spell();
    witnessHeardAt = world.loop().nanoTime();
    former.waiting.forEach(call -> call.request.decline("this replica does not lead"));
    former.waiting.clear();
    former.untilSure.abandon();
    former.untilWitnessed.abandon();
  }

  /** Only for a replica that is serving. */
  ShardState state() {
    if (history.get().isRolledBack()) {
      return ShardState.ROLLED_BACK;
    }
    boolean sure = replica.leading() ? spell.open && !spell.testimony.objects() : peers.isWarm();
    return sure ? ShardState.SERVING : ShardState.WAITING;
  }

  /** Why the shard grants nothing, if so. Only for a replica that is serving. */
  Optional<String> obstacle() {
    return switch (state()) {
      case SERVING -> Optional.empty();
      case WAITING -> Optional.of("Its shard started cold, and grants nothing until " + awaited());
      case ROLLED_BACK ->
          Optional.of(
              ShardState.ROLLED_BACK_WORDS
                  + ": a watch has seen it further on. It has forgotten payments, so it grants"
                  + " nothing. Bring back its newer disks, or run `tallyway doubts resume "
                  + shard
                  + "`: see docs/operating/backup.md.");
    };
  }

  /** What a person should see to, if anything. Only for a replica that is serving. */
  Optional<String> concern() {
    if (state() == ShardState.ROLLED_BACK) {
      return obstacle();
    }
    return Optional.of(
            "No pinned watch witnesses ledger shard "
                + shard
                + ", so it grants no payment, and cancellations stay in doubt. Start one that has"
                + " witnessed it before. If those are all gone for good, unpin them.")
        .filter(_ -> silence().compareTo(LONG_SILENCE) > 0);
  }

  /** For how long this leader has heard from no witness that it relies on. */
  Duration silence() {
    return Duration.ofNanos(replica.leading() ? world.loop().nanoTime() - witnessHeardAt : 0);
  }

  /** If not, a grant would only wait in vain. */
  boolean hasWitness() {
    return silence().toNanos() < WitnessReplies.PRESENT_NANOS;
  }

  /** While there are any, Raft's word that this replica still leads is not enough for a read. */
  boolean hasStrangers() {
    return !spell.quorum.strangers().isEmpty();
  }

  /** Call it often on a leader whose shard's founding is settled. */
  void review() {
    History own = history.get();
    long now = world.loop().nanoTime();
    if (own.isRolledBack() || spell.testimony.objects()) {
      spell.untilSure.abandon();
      spell.untilWitnessed.abandon();
      return;
    }
    if (spell.open && spell.quorum.isLost(own.index(), now)) {
      LOG.log(Logger.Level.INFO, "Too few replicas are warm, so this one must hear every watch.");
      leadershipChanged();
    }
    Spell current = spell;
    if (restored.getAsBoolean() && !current.open && distrustBackup(current, own)) {
      return;
    }
    boolean warm = current.open || current.quorum.holds(own.index());
    if (!current.eraProposed && (warm || isCleared())) {
      current.eraProposed = true;
      List<Holding> running = replica.holdings();
      commit(Command.beginEra(world.random()), begun -> eraBegun(current, running, begun));
    }
    // Were one to lack the era, a stale leader could still have a grant witnessed there.
    if (!warm && isCleared() && behindTheEra().isEmpty()) {
      current.quorum.assume(current.eraIndex);
      warm = true;
    }
    // Any other entry before the era's would pass for part of the era before.
    current.open |= warm && current.eraProposed;
    if (current.open) {
      current.untilSure.release(sureIndex(), now);
      current.untilWitnessed.release(current.testimony.seenByOne(own.roster()), now);
      warmStrangers(current);
      reviseRoster(current);
    }
    answerThoseAwaited();
  }

  /** Takes a witness's call to a leader whose shard's founding is settled. */
  void hear(RpcRequest request) {
    var call = new Call(request);
    History own = history.get();
    Spell current = spell;
    long now = world.loop().nanoTime();
    List<String> relied = own.roster().relied();
    if (relied.isEmpty() || relied.contains(request.caller())) {
      witnessHeardAt = now;
    }
    current.testimony.heard(request.caller(), call.held, own, now);
    boolean newcomer = call.held.filter(held -> held.generation() >= own.generation()).isEmpty();
    if (call.held.filter(own::isNews).isPresent()) {
      // The log decides, since this replica may just have lost the lead to one that went on.
      commit(new Command(Command.Type.JUDGE_MARK, call.held.get().toBytes()), _ -> warn());
    } else if (newcomer) {
      // It may have lost a later mark than any that was sure here before it called.
      call.leastIndex = Long.MAX_VALUE;
      if (current.open && !own.isRolledBack()) {
        afterNewEntry(current, index -> call.leastIndex = index, () -> {});
      }
    }
    current.waiting.add(call);
    world
        .loop()
        .schedule(newcomer && current.open ? NEWCOMERS_PACE : PACE, () -> answer(current, call));
    review();
  }

  /** Says whether all that has been applied is sure, as soon as it is, or in a few seconds. */
  void whenSure(Consumer<Boolean> sure) {
    long index = history.get().index();
    if (!isServing() || sureIndex() >= index) {
      sure.accept(isServing());
    } else {
      spell.untilSure.add(index, world.loop().nanoTime(), sure);
    }
  }

  /** The same for whether a witness has synced it, so that no rollback can forget it unnoticed. */
  void whenWitnessed(Consumer<Boolean> witnessed) {
    if (isServing()) {
      long index = history.get().index();
      spell.untilWitnessed.add(index, world.loop().nanoTime(), witnessed);
      hurry(index);
    } else {
      witnessed.accept(false);
    }
  }

  /** Whether all running witnesses have seen an entry. If not, they are hurried. */
  boolean isWitnessed(long index) {
    WitnessReplies testimony = spell.testimony;
    if (testimony.seenByOne(history.get().roster()) >= index
        && testimony.seenByAllRunning(world.loop().nanoTime()) >= index) {
      return true;
    }
    hurry(index);
    return false;
  }

  /** Goes on from the present state, and bars these windows. Says whether that is now durable. */
  void resume(List<Long> reservedWindows, long boardHeight, Consumer<Boolean> done) {
    Spell former = spell;
    List<Holding> running = replica.holdings();
    var order = new Resumption(world.random().nextLong(), reservedWindows, boardHeight);
    commit(
        // Returns that were numbered afterwards would pass for confirmed.
        List.of(Command.numberReturns(), new Command(Command.Type.RESUME, order.toBytes())),
        applied -> {
          if (applied && former.equals(spell) && replica.leading()) {
            leadershipChanged();
            spell.open = true;
            spell.quorum.assume(history.get().index());
            eraBegun(spell, running, true);
          }
          done.accept(applied);
        });
  }

  private boolean isServing() {
    return replica.leading() && state() == ShardState.SERVING;
  }

  private boolean isCleared() {
    return spell.testimony.clears(history.get(), world.pins().get());
  }

  private List<String> behindTheEra() {
    return spell.testimony.behind(history.get(), world.pins().get(), spell.eraIndex);
  }

  private long sureIndex() {
    return spell.quorum.sureIndex(history.get().index());
  }

  private String awaited() {
    if (!replica.leading()) {
      return "its leader has heard from the pinned watches.";
    }
    Pins pins = world.pins().get();
    List<String> absent =
        isCleared() ? behindTheEra() : spell.testimony.absent(history.get(), pins);
    List<String> forgetful = spell.testimony.forgetful(history.get(), pins);
    String force = " run `tallyway doubts resume " + shard + " --force`.";
    if (!absent.isEmpty()) {
      return String.join(" and ", absent)
          + " can tell it how far it had got. Start that watch, and see that this node's trust file"
          + " lists it. If it is gone for good,"
          + force;
    }
    return forgetful.isEmpty()
        ? "a pinned watch has reached its peer port."
        : "every watch remembers how far it had got, which "
            + String.join(" and ", forgetful)
            + " cannot. For watches that have lost their disks,"
            + force;
  }

  /**
   * @param running the processes as they were before the era was proposed
   */
  private void eraBegun(Spell current, List<Holding> running, boolean begun) {
    current.eraProposed = begun;
    if (begun && isCurrent(current)) {
      current.eraIndex = history.get().index();
      current.rosterIndex = current.eraIndex;
      current.wantedIndex = Math.max(current.wantedIndex, current.eraIndex);
      current.quorum.began(running, current.eraIndex);
      review();
    }
  }

  /**
   * Has the log record, for whoever leads, why the watches cannot clear a backup in the usual way.
   * Says whether there is any such cause.
   */
  private boolean distrustBackup(Spell current, History own) {
    Predicate<PublicKey> unpinned = world.pins().get().ruledOut();
    Command record;
    if (!own.isWitnessed()) {
      // It would take watches that have lost their marks for new ones.
      record = new Command(Command.Type.NOTE_WITNESSED, LedgerWire.DONE.encode(true));
    } else if (own.roster().members().stream().map(Roster.Member::key).anyMatch(unpinned)) {
      // That watch may have been the only one to see a grant, so this stands for its mark.
      var beyond = new Mark(own.generation(), 0, Decoder.MAX_NUMBER);
      record = new Command(Command.Type.JUDGE_MARK, beyond.toBytes());
    } else {
      return false;
    }
    if (!current.distrusting) {
      current.distrusting = true;
      commit(
          List.of(Command.beginEra(world.random()), record),
          _ -> {
            current.distrusting = false;
            warn();
          });
    }
    return true;
  }

  private void warmStrangers(Spell current) {
    current.quorum.warmStrangers();
    if (!current.greetingStrangers && current.quorum.needsAnEntry()) {
      current.greetingStrangers = true;
      List<Holding> running = replica.holdings();
      afterNewEntry(
          current,
          index -> current.quorum.began(running, index),
          () -> current.greetingStrangers = false);
    }
  }

  private void reviseRoster(Spell current) {
    if (current.revisingRoster || sureIndex() < current.rosterIndex) {
      return;
    }
    Roster roster = history.get().roster();
    Roster revised = current.testimony.revised(roster, current.rosterIndex, world.pins().get());
    if (!revised.equals(roster)) {
      current.revisingRoster = true;
      commit(
          new Command(Command.Type.ROSTER, revised.toBytes()),
          applied -> {
            current.revisingRoster = false;
            if (applied && isCurrent(current)) {
              current.rosterIndex = history.get().index();
              current.wantedIndex = current.rosterIndex;
              review();
            }
          });
    }
  }

  /** Commits an entry that changes nothing, and gives its index unless the spell is over. */
  private void afterNewEntry(Spell current, LongConsumer applied, Runnable ended) {
    commit(
        Command.barrier(),
        done -> {
          ended.run();
          if (done && isCurrent(current)) {
            applied.accept(history.get().index());
            review();
          }
        });
  }

  private boolean isCurrent(Spell some) {
    return some.equals(spell) && replica.leading();
  }

  /** All the replies of one entry ask, and one mark serves them. */
  private void hurry(long index) {
    if (index > spell.wantedIndex) {
      spell.wantedIndex = index;
      world.loop().execute(this::answerThoseAwaited);
    }
  }

  private void answerThoseAwaited() {
    for (Call call : List.copyOf(spell.waiting)) {
      boolean hasEnough =
          call.leastIndex == 0 && call.held.orElseThrow().index() >= spell.wantedIndex;
      if (!hasEnough && laterMarkFor(call).isPresent()) {
        answer(spell, call);
      }
    }
  }

  private void answer(Spell current, Call call) {
    if (current.waiting.remove(call)) {
      call.request.reply(Mark.OR_NONE.encode(laterMarkFor(call)));
    }
  }

  private Optional<Mark> laterMarkFor(Call call) {
    if (!replica.leading()) {
      return Optional.empty();
    }
    History own = history.get();
    if (own.isRolledBack() || spell.testimony.objects()) {
      return Optional.empty();
    }
    long index = spell.open ? sureIndex() : spell.eraIndex;
    boolean mayGive =
        spell.open
            ? index >= Math.max(spell.eraIndex, call.leastIndex)
            : index < Long.MAX_VALUE && isCleared();
    return mayGive && call.held.map(own::covers).orElse(true)
        ? Optional.of(own.markAt(index)).filter(mark -> !call.held.equals(Optional.of(mark)))
        : Optional.empty();
  }

  private void warn() {
    if (replica.serving() && history.get().isRolledBack()) {
      LOG.log(Logger.Level.WARNING, obstacle().orElseThrow());
    }
  }

  private void commit(Command command, Consumer<Boolean> applied) {
    commit(List.of(command), applied);
  }

  private void commit(List<Command> commands, Consumer<Boolean> applied) {
    var _ =
        replica
            .submit(Command.join(commands))
            .thenAccept(outcome -> applied.accept(outcome instanceof Outcome.Applied));
  }
}
