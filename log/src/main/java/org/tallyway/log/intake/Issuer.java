package org.tallyway.log.intake;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Figures;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.log.book.Stamp;
import org.tallyway.log.ids.Moment;
import org.tallyway.log.ids.RowMarks;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.link.BulkAllowance;
import org.tallyway.log.state.Cession;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Fate;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Terms;
import org.tallyway.log.store.LaneStore;
import org.tallyway.log.windows.Obstacle;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.replication.Batcher;
import org.tallyway.replication.Outcome;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Pace;

/**
 * Issues receipts for the lane that this node leads. A front thread encrypts and looks the ids up,
 * the loop replicates whatever has arrived, and the front thread signs. It can sign only what
 * applying a command returned, so no receipt leaves before a quorum has synced its decision.
 */
public final class Issuer {
  private static final System.Logger LOG = System.getLogger(Issuer.class.getName());

  /**
   * New decisions in the queue for a command, whose ids were all free at {@code lookedUp}.
   *
   * @param held what it holds in {@link NewAccounts}
   * @param ifStale runs in place of {@code ended} if its look-up grows too old in the queue
   */
  private record Submission(
      Rows rows,
      Moment lookedUp,
      List<Hash> held,
      Consumer<Outcome<List<Fate>>> ended,
      Runnable ifStale) {}

  /**
   * One round at a time. A round costs the same however little it carries, and so does each call
   * that it leads to at the gateways and the ledger (journal/rounds.md).
   */
  private static final Batcher.Limits INSTANT_LIMITS =
      new Batcher.Limits(1 << 20, 1, 32, 64L << 20);

  /** About one signed batch. */
  private static final int FULL_ROUND_BYTES = 48 << 10;

  /** Each lane adds a beat between rounds, so that they do not multiply, until the wait shows. */
  private static final int MOST_BEATS = 4;

  /** Plain payouts wait 10 s for writers that are behind, which pushes their callers back. */
  private static final int PAUSES_FOR_WRITERS = 500;

  private static final int PAUSES_BEFORE_WARNING = 25;
  private static final Duration PAUSE_FOR_WRITERS = Duration.ofMillis(20);

  private final Lane lane;
  private final Operator operator;
  private final WindowKeeper keeper;
  private final Loop loop;
  private final PayoutRules rules;
  private final Repeats repeats;
  private final NewAccounts newAccounts = new NewAccounts();
  private final Batcher<Submission, List<Fate>> instant;
  private final Batcher<Submission, List<Fate>> bulkBesideInstant;
  private final Batcher<Submission, List<Fate>> bulkAlone;
  private final BulkAllowance allowance;

  /** {@code readers} run the work that may wait for the disk. */
  public Issuer(
      Lane lane,
      Operator operator,
      WindowKeeper keeper,
      WorkingLanes working,
      BulkAllowance allowance,
      PayoutRules rules,
      Loop loop,
      Executor readers) {
    this.rules = rules;
    this.lane = lane;
    this.operator = operator;
    this.keeper = keeper;
    this.loop = loop;
    repeats = new Repeats(operator, readers, new Asks(lane, rules, loop, readers));
    instant =
        new Batcher<>(loop, lane.replica(), INSTANT_LIMITS, new Commands())
            .at(new Pace(() -> Math.min(working.count(), MOST_BEATS), FULL_ROUND_BYTES));
    bulkBesideInstant = new Batcher<>(loop, lane.replica(), bulkLimits(2), new Commands());
    bulkAlone = new Batcher<>(loop, lane.replica(), bulkLimits(8), new Commands());
    this.allowance = allowance;
  }

  /** A worker may wait for the disk itself, so no cash-out waits for a list's reads. */
  private static Executor diskFor(LaneStore store, Executor front) {
    return front instanceof Loop ? store.fetchers() : Runnable::run;
  }

  /**
   * Replicates all of the rows or none, and says on the loop how that ended. Whatever keeps them
   * from being submitted is given as {@code NotLeader}.
   */
  void issueWhole(
      LaneStore store,
      Rows rows,
      Moment lookedUp,
      Priority priority,
      Executor front,
      Consumer<Outcome<List<Fate>>> ended) {
    Runnable decline = () -> ended.accept(new Outcome.NotLeader<>(Optional.empty()));
    Runnable submit =
        () -> {
          LaneMachine machine = leadingMachine().orElse(null);
          if (machine != null
              && keeper.obstacle(machine.schedule()).isEmpty()
              && !machine.store().behind()) {
            var sorted = newAccounts.sort(rows.tags(), machine.store().archive().ordinals());
            if (sorted.contested().isEmpty()
                && sorted.shutOut().isEmpty()
                && batcherFor(priority)
                    .offer(new Submission(rows, lookedUp, sorted.rows(), ended, decline))) {
              return;
            }
            newAccounts.release(sorted.rows());
          }
          decline.run();
        };
    afterWriters(
        store,
        PAUSES_FOR_WRITERS,
        front,
        () -> afterCounts(store, rows, diskFor(store, front), submit));
  }

  private void afterWriters(LaneStore store, int pausesLeft, Executor front, Runnable onFront) {
    if (store.lagging() && pausesLeft > 0 && lane.replica().leading()) {
      if (pausesLeft == PAUSES_FOR_WRITERS - PAUSES_BEFORE_WARNING) {
        LOG.log(
            System.Logger.Level.WARNING,
            "New payouts wait, since this node is far behind in writing its files. Check its disk and processors.");
      }
      loop.schedule(
          PAUSE_FOR_WRITERS,
          () -> front.execute(() -> afterWriters(store, pausesLeft - 1, front, onFront)));
    } else {
      onFront.run();
    }
  }

  private void afterCounts(LaneStore store, Rows rows, Executor disk, Runnable onLoop) {
    var _ =
        store
            .archive()
            .ordinals()
            .tryFetch(rows.tags(), disk)
            .whenComplete((_, _) -> loop.execute(onLoop));
  }

  private Optional<LaneMachine> leadingMachine() {
    return lane.machine().filter(_ -> lane.replica().leading());
  }

  /** Gives each ticket whose id is free a slot, and the others their earlier answers. */
  void issue(List<Ticket> tickets, Priority priority, Executor front) {
    if (!tickets.isEmpty()) {
      lane.machine()
          .ifPresentOrElse(
              machine -> sort(machine.store(), tickets, priority, front),
              () -> finish(tickets, NoReceiptResults::noLeader));
    }
  }

  /**
   * Gives no slot: an id that has one keeps its receipt, and a free one gets its result here. A
   * refusal is given only by a lane that is current and whole, and still has these terms.
   */
  void withhold(Map<Ticket, DecisionResult> results, Terms terms) {
    if (results.isEmpty()) {
      return;
    }
    List<Ticket> tickets = List.copyOf(results.keySet());
    loop.execute(
        () ->
            lane.replica()
                .awaitCurrent()
                .thenAccept(
                    current -> {
                      Optional<Function<String, DecisionResult>> doubt = doubt(current, terms);
                      answerWithoutSlots(
                          tickets,
                          ticket ->
                              doubt
                                  .map(wait -> wait.apply(ticket.id()))
                                  .orElseGet(() -> requireNonNull(results.get(ticket))));
                    }));
  }

  /** What to answer in place of a refusal on these terms, unless one would be final. */
  private Optional<Function<String, DecisionResult>> doubt(boolean current, Terms terms) {
    Optional<LaneMachine> machine = lane.machine();
    if (!current || machine.isEmpty()) {
      return Optional.of(NoReceiptResults::noLeader);
    } else if (!keeper.holdsWholeHistory()) {
      Obstacle obstacle = obstacle();
      return Optional.of(id -> NoReceiptResults.blocked(id, obstacle));
    }
    return machine.get().terms().equals(terms)
        ? Optional.empty()
        : Optional.of(NoReceiptResults::termsAwaited);
  }

  /** Repeats the ticket's receipt, if it has one. Any thread. */
  void repeat(Ticket ticket, DecisionResult ifFree) {
    loop.execute(() -> answerWithoutSlots(List.of(ticket), _ -> ifFree));
  }

  /** Sends known ids to be repeated, and the others to the loop. */
  private void sort(LaneStore store, List<Ticket> tickets, Priority priority, Executor front) {

    Repeats.IfFree issuing = (free, lookedUp) -> prepare(store, free, lookedUp, priority, front);
    var _ =
        store
            .ids()
            .sift(Repeats.idsOf(tickets), store.fetchers())
            .thenAccept(
                sifted -> {
                  List<Ticket> fresh = new ArrayList<>(tickets.size());
                  List<Ticket> suspects = new ArrayList<>();
                  for (int i = 0; i < tickets.size(); i++) {
                    (sifted.suspects().get(i) ? suspects : fresh).add(tickets.get(i));
                  }
                  issuing.take(fresh, sifted.at());
                  if (!suspects.isEmpty()) {
                    repeats.answerKnown(store, suspects, issuing);
                  }
                });
  }

  private void prepare(
      LaneStore store, List<Ticket> fresh, Moment lookedUp, Priority priority, Executor front) {
    if (!fresh.isEmpty()) {
      Rows rows = Rows.of(fresh);
      afterCounts(
          store, rows, diskFor(store, front), () -> admit(fresh, rows, lookedUp, priority, front));
    }
  }

  private void admit(
      List<Ticket> tickets, Rows rows, Moment lookedUp, Priority priority, Executor front) {
    LaneMachine machine = leadingMachine().orElse(null);
    if (machine == null) {
      finishLater(tickets, front, NoReceiptResults::noLeader);
    } else if (keeper.obstacle(machine.schedule()).isPresent()) {
      passOver(tickets);
    } else if (machine.store().behind()) {
      finishLater(tickets, front, NoReceiptResults::overloaded);
    } else {
      var sorted = newAccounts.sort(rows.tags(), machine.store().archive().ordinals());
      List<Ticket> fit = turnAwayUnfit(tickets, sorted, machine.terms(), front);
      var submission =
          new Submission(
              fit.size() == rows.size() ? rows : Rows.of(fit),
              lookedUp,
              sorted.rows(),
              outcome -> front.execute(() -> ended(fit, outcome)),
              () ->
                  machine
                      .store()
                      .whenWritten(() -> front.execute(() -> issue(fit, priority, front))));
      if (!fit.isEmpty() && !batcherFor(priority).offer(submission)) {
        newAccounts.release(sorted.rows());
        finishLater(fit, front, NoReceiptResults::overloaded);
      }
    }
  }

  /** Returns the others. */
  private List<Ticket> turnAwayUnfit(
      List<Ticket> tickets, NewAccounts.Sorted sorted, Terms terms, Executor front) {
    List<Ticket> fit = new ArrayList<>(tickets.size());
    Map<Ticket, DecisionResult> refusals = new LinkedHashMap<>();
    for (int i = 0; i < tickets.size(); i++) {
      Ticket ticket = tickets.get(i);
      if (sorted.shutOut().get(i)) {
        refusals.put(ticket, NoReceiptResults.fullBucket(ticket.id()));
      } else if (sorted.contested().get(i)) {
        finishLater(List.of(ticket), front, NoReceiptResults::overloaded);
      } else {
        fit.add(ticket);
      }
    }
    withhold(refusals, terms);
    return fit;
  }

  /** One piece of a file to a command. */
  private static Batcher.Limits bulkLimits(int commandsInFlight) {
    return new Batcher.Limits(16 << 10, commandsInFlight, 32, 64L << 20);
  }

  /** The log is one queue, so a cash-out waits for all the bulk that is ahead of it there. */
  private Batcher<Submission, List<Fate>> batcherFor(Priority priority) {
    if (priority == Priority.INSTANT) {
      return instant;
    }
    return allowance.isBesideInstant() ? bulkBesideInstant : bulkAlone;
  }

  /** For tickets that got no slot: an earlier request may have, too lately for the look-up. */
  private void passOver(List<Ticket> tickets) {
    Obstacle obstacle = obstacle();
    answerWithoutSlots(tickets, ticket -> NoReceiptResults.blocked(ticket.id(), obstacle));
  }

  private Obstacle obstacle() {
    return lane.machine()
        .flatMap(machine -> keeper.obstacle(machine.schedule()))
        .orElse(Obstacle.NO_WINDOW);
  }

  /** Looks the ids up as of all that is applied. {@code ifFree} is not asked about a ceded id. */
  private void answerWithoutSlots(List<Ticket> tickets, Function<Ticket, DecisionResult> ifFree) {
    Optional<LaneMachine> machine = lane.machine();
    if (machine.isEmpty()) {
      finish(tickets, NoReceiptResults::noLeader);
      return;
    }
    LaneStore store = machine.get().store();
    Cession cession = machine.get().cession();
    store.whenWritten(
        () ->
            repeats.answer(
                store,
                tickets,
                ticket -> {
                  OptionalInt heir = cession.heirOf(ticket.draft().id());
                  return heir.isPresent()
                      ? NoReceiptResults.elsewhere(ticket.id(), heir.getAsInt())
                      : ifFree.apply(ticket);
                }));
  }

  private void ended(List<Ticket> tickets, Outcome<List<Fate>> outcome) {
    switch (outcome) {
      case Outcome.Applied<List<Fate>>(var fates) -> applied(tickets, fates);
      case Outcome.NotLeader<List<Fate>> _, Outcome.Refused<List<Fate>> _ ->
          finish(tickets, NoReceiptResults::noLeader);
      case Outcome.Unknown<List<Fate>> _ -> finish(tickets, NoReceiptResults::leaderChanged);
    }
  }

  private void applied(List<Ticket> tickets, List<Fate> fates) {
    List<Ticket> passed = new ArrayList<>();
    for (int i = 0; i < tickets.size(); i++) {
      Ticket ticket = tickets.get(i);
      switch (fates.get(i)) {
        case Fate.Placed(var batch, int position) ->
            ticket.finish(ticket.resultAt(batch, position, operator));
        case Fate.Uncleared held ->
            ticket.finish(
                held.resultFor(ticket.id(), operator)
                    .map(DecisionResult.class::cast)
                    .orElseGet(() -> NoReceiptResults.keyMissing(ticket.id())));
        case Fate.Passed _ -> passed.add(ticket);
      }
    }
    if (!passed.isEmpty()) {
      loop.execute(() -> passOver(passed));
    }
  }

  private static void finishLater(
      List<Ticket> tickets, Executor front, Function<String, DecisionResult> result) {
    front.execute(() -> finish(tickets, result));
  }

  private static void finish(List<Ticket> tickets, Function<String, DecisionResult> result) {
    tickets.forEach(ticket -> ticket.finish(result.apply(ticket.id())));
  }

  private final class Commands implements Batcher.Codec<Submission, List<Fate>> {
    private final Set<Submission> stale = Collections.newSetFromMap(new IdentityHashMap<>());

    @Override
    public int size(Submission submission) {
      return submission.rows().bytes();
    }

    @Override
    public byte[] encode(List<Submission> submissions) {
      List<Command.IssueTracked.Part> parts = new ArrayList<>(submissions.size());
      var marks = new RowMarks();
      int firstRow = 0;
      long absentBelow = Decoder.MAX_NUMBER;
      boolean needsAmounts = lane.machine().filter(its -> its.clearing().hasLimits()).isPresent();
      for (Submission submission : submissions) {
        if (lane.machine()
            .filter(its -> !its.store().ids().isFresh(submission.lookedUp()))
            .isPresent()) {
          stale.add(submission);
          continue;
        }
        absentBelow = Math.min(absentBelow, submission.lookedUp().absentBelow());
        parts.add(submission.rows().asPart());
        marks.putAll(firstRow, submission.rows().marks());
        firstRow += submission.rows().size();
        needsAmounts |= submission.rows().anyInBatch();
      }
      // A replica without a machine does not lead, so its command goes nowhere.
      long usableFrom =
          lane.machine().map(machine -> keeper.usableFrom(machine.schedule())).orElse(0L);
      // The machine gives no slot to a row whose amount it needs and lacks.
      Figures amounts =
          needsAmounts
              ? lane.amountCipher()
                  .map(cipher -> Command.IssueTracked.encryptAmounts(parts, cipher))
                  .orElse(Figures.NONE)
              : Figures.NONE;
      return Command.WithMarks.around(
          Command.IssueTracked.join(
              usableFrom, absentBelow, Stamp.now(rules.clock()), parts, amounts),
          marks);
    }

    @Override
    public void complete(List<Submission> submissions, Outcome<List<Fate>> outcome) {
      int first = 0;
      for (Submission submission : submissions) {
        newAccounts.release(submission.held());
        if (!stale.isEmpty() && stale.remove(submission)) {
          submission.ifStale().run();
          continue;
        }
        int end = first + submission.rows().size();
        submission
            .ended()
            .accept(
                outcome instanceof Outcome.Applied<List<Fate>>(var fates)
                    ? new Outcome.Applied<>(fates.subList(first, end))
                    : outcome);
        first = end;
      }
    }
  }
}
