package org.tallyway.ledger;

import java.lang.System.Logger;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.ledger.store.History;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.ledgerapi.ShardState;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Outcome;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Keeps a shard whose disks are old from granting anything. A leader opens at once if most of its
 * {@link Peers} are warm. If not, it hears every witness, begins an era, and opens once they have
 * seen that. Whenever a witness shows a mark that the shard lacks, it stops. On the replica's loop.
 */
final class RollbackGuard {
  private static final Logger LOG = System.getLogger(RollbackGuard.class.getName());

  /**
   * A witness's call waits this long for its answer, unless somebody is waiting for the witness.
   */
  private static final Duration PACE = Duration.ofMillis(80);

  private static final Duration LONG_SILENCE = Duration.ofSeconds(10);

  /** One spell of leadership. */
  private static final class Spell {
    final WitnessReplies testimony = new WitnessReplies();
    boolean witnessNoted;
    final Set<Call> waiting = new LinkedHashSet<>();
    boolean eraProposed;

    /** Where its era began, once that is applied. No mark is given out before. */
    long eraIndex = Long.MAX_VALUE;

    long wantedIndex;
    boolean open;
  }

  private record Call(RpcRequest request, Optional<Mark> held) {}

  private final int shard;
  private final Ledger.World world;
  private final Replica<?> replica;
  private final Peers peers;

  private final Supplier<History> history;
  private Spell spell = new Spell();
  private long witnessHeardAt;

  /**
   * @param history asked only while the replica is serving
   */
  RollbackGuard(
      int shard, Ledger.World world, Replica<?> replica, Peers peers, Supplier<History> history) {
    this.shard = shard;
    this.world = world;
    this.replica = replica;
    this.peers = peers;
    this.history = history;
  }

  /** Call when this replica gains or loses the lead. */
  void leadershipChanged() {
    spell.waiting.forEach(call -> call.request().decline("this replica does not lead"));
    spell.waiting.clear();
    spell = new Spell();
    witnessHeardAt = world.loop().nanoTime();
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
                + ", so cancellations stay in doubt and a rollback could go unnoticed. Start one.")
        .filter(_ -> silence().compareTo(LONG_SILENCE) > 0);
  }

  /** For how long this leader has heard from no witness. */
  Duration silence() {
    return Duration.ofNanos(replica.leading() ? world.loop().nanoTime() - witnessHeardAt : 0);
  }

  /** Call it often on a leader whose shard's founding is settled. */
  void review() {
    History own = history.get();
    if (own.isRolledBack() || spell.testimony.objects()) {
      return;
    }
    boolean cleared =
        spell.open
            || peers.mostAreWarm()
            || spell.testimony.clears(own, world.pinnedWatches().get());
    if (cleared && !spell.eraProposed) {
      Spell current = spell;
      current.eraProposed = true;
      commit(Command.beginEra(world.random()), begun -> eraBegun(current, begun));
    }
    // A copy of a stopped shard's disks lacks the new era, so no grant can go unnoticed.
    if (cleared && !spell.open && (peers.mostAreWarm() || allHaveSeenTheEra())) {
      open();
    }
  }

  /** Takes a witness's call to a leader whose shard's founding is settled. */
  void hear(RpcRequest request) {
    var call = new Call(request, Mark.OR_NONE.decode(request.body()));
    History own = history.get();
    Spell current = spell;
    witnessHeardAt = world.loop().nanoTime();
    current.testimony.heard(request.caller(), call.held(), own, witnessHeardAt);
    if (call.held().filter(own::isNews).isPresent()) {
      // The log decides, since this replica may just have lost the lead to one that went on.
      commit(new Command(Command.Type.JUDGE_MARK, call.held().get().toBytes()), _ -> warn());
    } else if (call.held().isPresent() && givesMarks()) {
      noteWitnessed();
    }
    review();
    current.waiting.add(call);
    world.loop().schedule(PACE, () -> answer(current, call));
    answerThoseAwaited();
  }

  /** Whether the witnesses have seen an entry. If not, they are hurried. */
  boolean isWitnessed(long index) {
    if (!history.get().isWitnessed() || witnessedIndex() >= index) {
      return true;
    }
    if (index > spell.wantedIndex) {
      spell.wantedIndex = index;
      world.loop().execute(this::answerThoseAwaited);
    }
    return false;
  }

  /** Goes on from the present state, and bars these windows. Says whether that is now durable. */
  void resume(List<Long> reservedWindows, Consumer<Boolean> done) {
    Spell former = spell;
    var order = new Resumption(world.random().nextLong(), reservedWindows);
    commit(
        new Command(Command.Type.RESUME, order.toBytes()),
        applied -> {
          if (applied && former.equals(spell)) {
            leadershipChanged();
            spell.eraProposed = true;
            open();
            eraBegun(spell, true);
          }
          done.accept(applied);
        });
  }

  private String awaited() {
    if (!replica.leading()) {
      return "its leader has heard from the pinned watches.";
    }
    List<String> pinned = world.pinnedWatches().get();
    List<String> absent =
        givesMarks()
            ? spell.testimony.behind(pinned, spell.eraIndex)
            : spell.testimony.absent(pinned);
    String force = " run `tallyway doubts resume " + shard + " --force`.";
    if (!absent.isEmpty()) {
      return String.join(" and ", absent)
          + " can tell it how far it had got. Start that watch. If it is gone for good,"
          + force;
    }
    return spell.testimony.isEmpty()
        ? "a pinned watch has reached its peer port."
        : "a watch remembers how far it had got. If they have all lost their disks," + force;
  }

  /** Were one to lack it, losing another's disk would hide a rollback to before this start. */
  private boolean allHaveSeenTheEra() {
    return witnessedIndex() >= spell.eraIndex
        && spell.testimony.behind(world.pinnedWatches().get(), spell.eraIndex).isEmpty();
  }

  private void open() {
    spell.open = true;
    peers.warmUp();
  }

  private void eraBegun(Spell current, boolean begun) {
    current.eraProposed = begun;
    if (begun && current.equals(spell)) {
      current.eraIndex = history.get().mark().index();
      current.wantedIndex = Math.max(current.wantedIndex, current.eraIndex);
      answerThoseAwaited();
    }
  }

  private void noteWitnessed() {
    if (!history.get().isWitnessed() && !spell.witnessNoted) {
      spell.witnessNoted = true;
      commit(new Command(Command.Type.NOTE_WITNESSED, new byte[] {Wire.VERSION}), _ -> {});
    }
  }

  private void answerThoseAwaited() {
    if (givesMarks()) {
      long generation = history.get().generation();
      for (Call call : List.copyOf(spell.waiting)) {
        if (call.held()
            .filter(held -> held.generation() == generation && held.index() >= spell.wantedIndex)
            .isEmpty()) {
          answer(spell, call);
        }
      }
    }
  }

  private void answer(Spell current, Call call) {
    if (current.waiting.remove(call)) {
      Optional<Mark> later =
          givesMarks() && call.held().map(history.get()::covers).orElse(true)
              ? Optional.of(history.get().mark())
              : Optional.empty();
      call.request()
          .reply(Mark.OR_NONE.encode(later.equals(call.held()) ? Optional.empty() : later));
    }
  }

  private boolean givesMarks() {
    return replica.leading() && spell.eraIndex < Long.MAX_VALUE && !history.get().isRolledBack();
  }

  private long witnessedIndex() {
    return spell.testimony.witnessedIndex(world.loop().nanoTime());
  }

  private void warn() {
    if (replica.serving() && history.get().isRolledBack()) {
      LOG.log(Logger.Level.WARNING, obstacle().orElseThrow());
    }
  }

  private void commit(Command command, Consumer<Boolean> applied) {
    var _ =
        replica
            .submit(Command.join(List.of(command)))
            .thenAccept(outcome -> applied.accept(outcome instanceof Outcome.Applied));
  }
}
