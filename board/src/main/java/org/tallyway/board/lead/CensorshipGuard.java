package org.tallyway.board.lead;

import static java.util.Objects.requireNonNull;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.block.Block;
import org.tallyway.board.block.WriteKind;
import org.tallyway.board.state.BoardState;
import org.tallyway.board.state.BoardStore;
import org.tallyway.board.state.MissingRecordException;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.store.DamagedException;

/**
 * Keeps a leader from censoring. A node remembers some of what it forwards, and insists on whatever
 * stays out of the blocks. A leader serves such items from a line of their own, which no flood can
 * fill, so one that still leaves them out has no excuse.
 */
public final class CensorshipGuard {
  private static final Duration ROUND = Duration.ofMillis(100);
  private static final long LINE_BYTES = 256 << 10;
  private static final List<WriteKind> KINDS =
      List.of(
          WriteKind.WINDOWS,
          WriteKind.ORDERS,
          WriteKind.EVIDENCE,
          WriteKind.ANSWERS,
          WriteKind.DEMANDS,
          WriteKind.AMENDMENTS,
          WriteKind.MARKS,
          WriteKind.COMPLAINTS);

  /**
   * No leader stays for longer than this part of a demand's deadline while that demand stays open.
   */
  private static final int PARTS_OF_A_DEADLINE = 3;

  private record Sender(int party, WriteKind kind) {}

  private record Findings(
      List<OmittedItems> toPress, List<Stake> stakes, Optional<String> grievance) {
    static final Findings NONE = new Findings(List.of(), List.of(), Optional.empty());
  }

  private final AssemblyWorld assemblyWorld;
  private final Replica<?> replica;
  private final Supplier<@Nullable BoardStore> store;
  private final Intake intake;
  private final Runnable onAdmitted;
  private final Intake forwarded;
  private final Executor worker;
  private final Collection<RpcPeer> peers;
  private final Map<Sender, List<Bytes>> heard = new LinkedHashMap<>();

  /** Only the worker touches these. */
  private final Map<WriteKind, GuardedItems> causes = new EnumMap<>(WriteKind.class);

  /** Whether any item may be in {@link #forwarded} or {@link #causes}. */
  private final AtomicBoolean hasItems = new AtomicBoolean();

  private Findings findings = Findings.NONE;
  private long terms;
  private long reviewedTerms = -1;
  private long termBeganAtMs;
  private int termsSinceBlock;
  private long emptyBlocks;
  private boolean reviewing;
  private boolean owesRound;
  private final Loop.Timer rounds;

  /**
   * @param store null unless this node serves, and its board has left Raft
   * @param intake this node's own, for when it leads
   */
  public CensorshipGuard(
      AssemblyWorld assemblyWorld,
      Replica<?> replica,
      Supplier<@Nullable BoardStore> store,
      Intake intake,
      Runnable onAdmitted) {
    this.assemblyWorld = assemblyWorld;
    this.replica = replica;
    this.store = store;
    this.intake = intake;
    this.onAdmitted = onAdmitted;
    forwarded = Intake.withLinesOf(LINE_BYTES, assemblyWorld.genesis());
    worker = assemblyWorld.workers().apply("escort");
    peers = assemblyWorld.connect().values();
    KINDS.forEach(
        kind ->
            causes.put(
                kind,
                new GuardedItems(
                    kind, assemblyWorld.genesis(), assemblyWorld.party(), forwarded.room(kind))));
    assemblyWorld.serve(
        OmittedItems.METHOD,
        (party, request) -> {
          OmittedItems insistence = Decoder.parse(request.body(), OmittedItems::decode);
          require(KINDS.contains(insistence.kind()), "no node hands on that kind");
          heard.put(new Sender(party, insistence.kind()), insistence.items());
        });
    rounds = assemblyWorld.loop().every(ROUND, this::review);
  }

  /** Remembers the valid items that there is room for. Any thread. */
  public void noteForwarded(BoardStore current, WriteKind kind, List<Bytes> items) {
    forwarded.admit(current, kind, items);
    hasItems.set(true);
  }

  public void applied(Block block) {
    termsSinceBlock = 0;
    emptyBlocks += block.kind() == WriteKind.EMPTY ? 1 : 0;
  }

  public void termBegan() {
    terms++;
    termsSinceBlock++;
    findings = new Findings(List.of(), findings.stakes(), Optional.empty());
  }

  public Optional<String> grievance() {
    return findings.grievance();
  }

  /**
   * Whether a block brings a deadline within one more gap, and meets none of those whose items are
   * here. Once every party has had a turn at doing better, the board must go on regardless.
   */
  public boolean objectsTo(BoardStore proposed) {
    BoardState state = proposed.at(proposed.head());
    List<Stake> near =
        findings.stakes().stream()
            .filter(stake -> state.timeMs() + Block.MAX_GAP_MS > stake.deadlineMs())
            .toList();
    return !near.isEmpty()
        && termsSinceBlock <= Genesis.PARTIES
        && near.stream().noneMatch(stake -> stake.isMetIn(state));
  }

  public void stop() {
    rounds.cancel();
  }

  /**
   * A new leader's first block must hold what is insisted on, and a running round may miss that.
   */
  public void leadershipGained() {
    owesRound = reviewing;
    review();
  }

  /** Begins a round, unless one is running or there is nothing to see through. */
  private void review() {
    BoardStore current = store.get();
    if (reviewing || current == null) {
      return;
    }
    boolean isNewTerm = reviewedTerms != terms;
    reviewing =
        hasItems.getAndSet(false)
            || isNewTerm
            || !heard.isEmpty()
            || !findings.equals(Findings.NONE)
            || current.head().status().openDemands() > 0;
    if (!reviewing) {
      return;
    }
    reviewedTerms = terms;
    if (isNewTerm) {
      termBeganAtMs = current.head().status().timeMs();
    }
    var round =
        new Round(current, new LinkedHashMap<>(heard), isNewTerm, termBeganAtMs, emptyBlocks);
    heard.clear();
    worker.execute(
        () -> {
          Findings found = examine(round);
          assemblyWorld.loop().execute(() -> conclude(found));
        });
  }

  private record Round(
      BoardStore store,
      Map<Sender, List<Bytes>> heard,
      boolean isNewTerm,
      long termBeganAtMs,
      long emptyBlocks) {}

  private void conclude(Findings found) {
    reviewing = false;
    findings =
        reviewedTerms == terms ? found : new Findings(List.of(), found.stakes(), Optional.empty());
    found
        .toPress()
        .forEach(lot -> peers.forEach(peer -> peer.send(OmittedItems.METHOD, lot.toBytes())));
    if (owesRound) {
      owesRound = false;
      review();
    }
  }

  private Findings examine(Round round) {
    round
        .heard()
        .forEach(
            (sender, items) ->
                requireNonNull(causes.get(sender.kind())).hear(sender.party(), items));
    if (round.isNewTerm()) {
      causes.values().forEach(GuardedItems::restart);
    }
    try {
      return examineCauses(round);
    } catch (DamagedException damage) {
      replica.reportDamage(String.valueOf(damage.getMessage()));
      return Findings.NONE;
    } catch (MissingRecordException | IllegalStateException prunedOrReplacedMeanwhile) {
      return Findings.NONE;
    } finally {
      if (causes.values().stream().anyMatch(GuardedItems::hasItems)) {
        hasItems.set(true);
      }
    }
  }

  private Findings examineCauses(Round round) {
    List<OmittedItems> toPress = new ArrayList<>();
    List<Stake> stakes = new ArrayList<>();
    List<String> grievances = new ArrayList<>();
    causes.forEach(
        (kind, cause) -> {
          cause.review(round.store()).ifPresent(toPress::add);
          stakes.addAll(cause.stakes());
          if (cause.isPassedOver(round.store().head(), round.emptyBlocks())) {
            grievances.add("it leaves out " + kind.code() + " that this node has insisted on");
          }
          if (replica.leading()) {
            cause.lots().forEach((party, items) -> intake.admitInsisted(party, kind, items));
            if (!cause.lots().isEmpty()) {
              onAdmitted.run();
            }
          }
        });
    if (hasLetADemandAge(round)) {
      grievances.add("a demand has stayed open under it for a third of its deadline");
    }
    return new Findings(toPress, stakes, grievances.stream().findFirst());
  }

  /** A leader could take only the few answers that are insisted on, and leave out thousands. */
  private boolean hasLetADemandAge(Round round) {
    Status status = round.store().head().status();
    long demandMs = assemblyWorld.genesis().timing().demandMs();
    long agedBeforeMs = status.timeMs() - demandMs / PARTS_OF_A_DEADLINE;
    return status.openDemands() > 0
        && round.termBeganAtMs() < agedBeforeMs
        && round.store().openDemands(0, 1, status).demands().stream()
            .anyMatch(
                open ->
                    open.deadlineMs() - demandMs < agedBeforeMs
                        && !open.isOverdue(status.timeMs(), status.height()));
  }
}
