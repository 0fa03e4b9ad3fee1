package org.tallyway.gateway.doubt;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.gateway.PaymentState.Status;
import org.tallyway.client.gateway.ReturnPage;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.RulingOn;
import org.tallyway.gateway.pay.Enrolments;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.gateway.pay.Settler;
import org.tallyway.gateway.pay.WitnessWait;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.ReturnList;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.RulingRule;
import org.tallyway.spend.Settlement;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;

/**
 * What people ask about payments. An empty answer means that the ledger is out of reach. Used on
 * one loop.
 */
public final class Inquiries {
  /** A gateway's news of an execution reaches the ledger well within this. */
  private static final Duration NEWS_ON_ITS_WAY = Duration.ofSeconds(1);

  private final World world;
  private final Settler settler;

  public Inquiries(World world, Settler settler) {
    this.world = world;
    this.settler = settler;
  }

  /** A slot's state, without paying or fencing anything. */
  public void state(SlotId slot, Consumer<Optional<PaymentState>> done) {
    state(slot, 0, true, done);
  }

  private void state(
      SlotId slot, int waits, boolean maySettle, Consumer<Optional<PaymentState>> done) {
    world
        .ledger()
        .look(
            slot,
            reply -> {
              if (reply.orElse(null) instanceof SlotState.NotYet) {
                WitnessWait.after(waits)
                    .ifPresentOrElse(
                        pause ->
                            world
                                .loop()
                                .schedule(pause, () -> state(slot, waits + 1, maySettle, done)),
                        () -> done.accept(Optional.of(stateOf(slot, Status.IN_DOUBT))));
              } else if (reply.orElse(null) instanceof SlotState.Held(OpenClaim doubt)) {
                // The ledger hears of an execution a moment after the client does.
                askBank(doubt, false, answer -> heldState(doubt, answer, maySettle, done));
              } else if (reply.map(Inquiries::statusOf).equals(Optional.of(Status.EXECUTED))) {
                executedState(slot, done);
              } else {
                done.accept(reply.map(state -> stateOf(slot, statusOf(state))));
              }
            });
  }

  /** A mirror answers by id, even for an attempt that is then given back. The ledger must say. */
  private void heldState(
      OpenClaim held, BankAnswer answer, boolean maySettle, Consumer<Optional<PaymentState>> done) {
    ServedBank bank = world.bankFor(held.bank(), held.slot());
    if (answer != BankAnswer.EXECUTED || bank == null || !bank.desk().isMirror()) {
      done.accept(Optional.of(stateOf(held, answer)));
    } else if (maySettle) {
      settler.now(
          new Settlement(held.slot(), held.attempt(), Ending.EXECUTED),
          _ -> state(held.slot(), 0, false, done));
    } else {
      done.accept(Optional.of(stateOf(held, BankAnswer.PENDING)));
    }
  }

  /**
   * Goes on once the ledger has an execution of which the caller may have heard first. A bank that
   * is slow, or whose look-ups lag, holds it up only for a moment.
   */
  public void afterAnyExecution(SlotId slot, Runnable next) {
    world
        .ledger()
        .look(
            slot,
            reply -> {
              if (!(reply.orElse(null) instanceof SlotState.Held(OpenClaim held))) {
                next.run();
                return;
              }
              var over = new CompletableFuture<Boolean>();
              var _ = over.thenRun(() -> world.loop().execute(next));
              world.loop().schedule(NEWS_ON_ITS_WAY, () -> over.complete(true));
              askBank(
                  held,
                  false,
                  answer -> {
                    if (answer == BankAnswer.EXECUTED) {
                      settler.now(
                          new Settlement(slot, held.attempt(), Ending.EXECUTED),
                          _ -> over.complete(true));
                    }
                  });
            });
  }

  private void executedState(SlotId slot, Consumer<Optional<PaymentState>> done) {
    String reference = slot.reference(world.genesis());
    outcomeOf(
        slot,
        outcome ->
            done.accept(
                outcome.map(
                    known ->
                        new PaymentState(
                            slot,
                            reference,
                            Status.EXECUTED,
                            false,
                            known == PaymentOutcome.RECORDED))));
  }

  private void outcomeOf(SlotId slot, Consumer<Optional<PaymentOutcome>> done) {
    world
        .ledger()
        .outcomes(
            world.ledger().shardOf(slot),
            List.of(new OutcomeQuery(slot, Optional.empty())),
            reports -> done.accept(reports.map(all -> all.getFirst().outcome())));
  }

  /** The overdue claims of all shards, in slot order. */
  public void list(DoubtQuery query, Consumer<Optional<List<OpenClaim>>> done) {
    merge(query, (shard, reply) -> world.ledger().doubts(shard, query, reply), done);
  }

  /** The same, for the claims that banks have and have not settled. */
  public void listAtBank(DoubtQuery query, Consumer<Optional<List<OpenClaim>>> done) {
    merge(query, (shard, reply) -> world.ledger().atBank(shard, query, reply), done);
  }

  private void merge(
      DoubtQuery query,
      BiConsumer<Integer, Consumer<Optional<List<OpenClaim>>>> ask,
      Consumer<Optional<List<OpenClaim>>> done) {
    askAllShards(
        ask,
        all ->
            done.accept(
                all.map(
                    pages ->
                        pages.stream()
                            .flatMap(List::stream)
                            .sorted(Comparator.comparing(OpenClaim::slot))
                            .limit(query.limit())
                            .toList())));
  }

  /**
   * The next payments in a lane that came back, over all shards.
   *
   * @param incomplete runs in place of {@code done} if a rollback may have lost one
   */
  public void returns(SlotId from, Consumer<Optional<ReturnPage>> done, Runnable incomplete) {
    this.<ReturnList<SlotId>>askAllShards(
        (shard, reply) -> world.ledger().returns(shard, from, reply),
        all -> {
          if (all.orElse(List.of()).stream().anyMatch(ReturnList::mayLackSome)) {
            incomplete.run();
          } else {
            done.accept(all.map(Inquiries::firstOf));
          }
        });
  }

  private static ReturnPage firstOf(List<ReturnList<SlotId>> pages) {
    return new ReturnPage(
        pages.stream()
            .flatMap(page -> page.items().stream())
            .map(SlotId::slot)
            .sorted()
            .limit(LedgerApi.RETURNS_IN_PAGE)
            .toList());
  }

  /** What went to one bank, over all shards. */
  public void handOvers(HandOvers.Query query, Consumer<Optional<HandOvers>> done) {
    this.<HandOvers>askAllShards(
        (shard, reply) -> world.ledger().handOvers(shard, query, reply),
        all -> done.accept(all.map(HandOvers::merge)));
  }

  private <T> void askAllShards(
      BiConsumer<Integer, Consumer<Optional<T>>> ask, Consumer<Optional<List<T>>> done) {
    var replies = new ArrayList<T>();
    int shards = world.ledger().shards();
    Runnable join =
        Countdown.of(
            shards,
            () -> done.accept(replies.size() < shards ? Optional.empty() : Optional.of(replies)));
    for (int shard = 0; shard < shards; shard++) {
      ask.accept(
          shard,
          reply -> {
            reply.ifPresent(replies::add);
            join.run();
          });
    }
  }

  /**
   * Records what a person has found out from the bank, if it names the attempt that is held and the
   * {@link RulingRule} allows, and gives the slot's state afterwards. On a forgotten attempt no
   * bank can be asked, so the person's word stands, unless a rail still knows of the transfer.
   *
   * @param goneGateway one that the person vouches has stopped for good, or empty text
   * @param declined told why, in place of {@code done}, if it needs another gateway or a long wait
   */
  public void rule(
      Settlement ruling,
      boolean overruleBank,
      String goneGateway,
      Consumer<Optional<PaymentState>> done,
      Consumer<String> declined) {
    SlotId slot = ruling.slot();
    if (ruling.isOfForgottenCancellation()) {
      var asRejection = new Settlement(slot, AttemptNumber.FORGOTTEN.bits(), Ending.REJECTED);
      rule(asRejection, ruling, overruleBank, goneGateway, done, declined);
    } else {
      Settlement ofSlot = Settlement.ofForgotten(slot, ruling.ending());
      rule(ruling, ofSlot, overruleBank, goneGateway, done, declined);
    }
  }

  /** {@code ofSlot} is what is recorded if the ruling is on the forgotten attempt. */
  private void rule(
      Settlement ruling,
      Settlement ofSlot,
      boolean overruleBank,
      String goneGateway,
      Consumer<Optional<PaymentState>> done,
      Consumer<String> declined) {
    Runnable answer = () -> state(ruling.slot(), done);
    if (ruling.isOfForgottenRecord()) {
      settler.now(ruling, _ -> answer.run());
      return;
    }
    world
        .ledger()
        .look(
            ruling.slot(),
            reply -> {
              boolean onTheSlot = AttemptNumber.isForgotten(ruling.attempt());
              // The attempt that is held may yet be paid, so its rejection needs the usual checks.
              boolean rejectsHeld =
                  ruling.ending() == Ending.REJECTED
                      && reply.orElse(null) instanceof SlotState.Held;
              if (reply.isPresent() && onTheSlot && !rejectsHeld) {
                Runnable record =
                    () -> settler.now(ofSlot, _ -> stateAfterRollback(ruling.slot(), done));
                if (reply.get() instanceof SlotState.Forgotten) {
                  admitForgotten(ruling, forRail(ruling, overruleBank, false), record, declined);
                } else if (reply.get() instanceof SlotState.Unwitnessed
                    && ruling.ending() != Ending.RELEASED) {
                  admitIfReopened(ruling, overruleBank, record, declined);
                } else {
                  record.run();
                }
              } else if (reply.orElse(null) instanceof SlotState.Held(OpenClaim held)
                  && (onTheSlot || held.attempt() == ruling.attempt())) {
                untilLastArrival(
                    held,
                    declined,
                    wait ->
                        RulingRule.beforeAsking(
                                ruling.ending(), held, reachOf(held), wait, goneGateway)
                            .ifPresentOrElse(
                                obstacle ->
                                    inWords(obstacle, held, wait).ifPresentOrElse(declined, answer),
                                () -> apply(ruling, ofSlot, overruleBank, held, done, declined)));
              } else {
                answer.run();
              }
            });
  }

  /** An executed payment is still in doubt while its return may have been taken back. */
  private void stateAfterRollback(SlotId slot, Consumer<Optional<PaymentState>> done) {
    state(
        slot,
        state -> {
          if (state.filter(known -> known.status() == Status.EXECUTED).isEmpty()) {
            done.accept(state);
            return;
          }
          world
              .ledger()
              .doubts(
                  world.ledger().shardOf(slot),
                  new DoubtQuery(List.of(), slot, 1),
                  page ->
                      done.accept(
                          page.map(
                              doubts ->
                                  doubts.stream()
                                          .anyMatch(
                                              doubt ->
                                                  doubt.slot().equals(slot) && doubt.cameBack())
                                      ? stateOf(slot, Status.IN_DOUBT)
                                      : state.get())));
        });
  }

  private RulingRule.Reach reachOf(OpenClaim held) {
    ServedBank bank = world.bankFor(held.bank(), held.slot());
    if (bank == null) {
      return RulingRule.Reach.NONE;
    }
    return bank.desk().isOwn(attemptOf(held))
        ? RulingRule.Reach.OWN_RAIL
        : RulingRule.Reach.OTHER_RAIL;
  }

  /**
   * Another gateway, or this one before, may have resent it by a longer life of its key. A mirror's
   * question does nothing, whenever it arrives.
   */
  private void untilLastArrival(
      OpenClaim held, Consumer<String> declined, Consumer<Duration> done) {
    ServedBank bank = world.bankFor(held.bank(), held.slot());
    if (bank == null || !bank.desk().hasKeys() || bank.desk().isMirror()) {
      done.accept(Duration.ZERO);
      return;
    }
    askShard(
        bank,
        held,
        declined,
        answer -> {
          Duration longest = Duration.ofSeconds(answer.recorded().longestKeyLifeSeconds());
          done.accept(bank.desk().untilLastArrival(attemptOf(held), longest));
        });
  }

  private void askShard(
      ServedBank bank, OpenClaim held, Consumer<String> declined, Consumer<Enrolment.Answer> done) {
    world
        .enrolments()
        .ask(
            bank,
            world.ledger().shardOf(held.slot()),
            answer ->
                answer.ifPresentOrElse(
                    done, () -> declined.accept("This gateway cannot reach the ledger's quorum.")));
  }

  /** Empty for an obstacle that may pass in a moment, so that a list of rulings goes on. */
  private static Optional<String> inWords(
      RulingRule.Obstacle obstacle, OpenClaim held, Duration wait) {
    return switch (obstacle) {
      case SENDER_MAY_SEND ->
          held.sendingGateway()
              .map(
                  gateway ->
                      "%s may still send that transfer, and %s cannot bar it. Wake that gateway, or start it again on the same machine, and repeat this. If its machine has restarted since, or is switched off for good, ask the bank again and add --gone-gateway %s."
                          .formatted(gateway, held.bank(), gateway));
      case BANK_NOT_SERVED -> Optional.of("This gateway does not serve " + held.bank() + ".");
      case OTHER_RAIL ->
          Optional.of(
              "That attempt went to "
                  + held.bank()
                  + " by another rail than this gateway's. Give one gateway the bank's old settings, or say rejected, overruling the bank, and issue the payment anew.");
      case KEY_MAY_ARRIVE ->
          Optional.of(
              "That transfer may still reach "
                  + held.bank()
                  + " under its key. Present its receipt, or wait "
                  + wait.toMinutes()
                  + " minutes and only then ask the bank.");
      case TOO_YOUNG, BANK_HAS_IT, BANK_SILENT, BANK_DISPUTES_IT -> Optional.empty();
    };
  }

  private void apply(
      Settlement ruling,
      Settlement ofSlot,
      boolean overruleBank,
      OpenClaim held,
      Consumer<Optional<PaymentState>> done,
      Consumer<String> declined) {
    Ending ruled = ruling.ending();
    askBank(
        held,
        true,
        answer -> {
          Ending proved = answer.word().ending();
          var settlement =
              new Settlement(held.slot(), held.attempt(), proved == null ? ruled : proved);
          Settlement recorded =
              AttemptNumber.isForgotten(ruling.attempt()) && proved != Ending.EXECUTED
                  ? ofSlot
                  : settlement;
          Runnable record = () -> settler.now(recorded, _ -> state(held.slot(), done));
          if (proved != null) {
            record.run();
          } else if (RulingRule.afterAsking(ruled, answer.word(), overruleBank).isPresent()
              && !isLeftToRail(ruled, held, answer)) {
            done.accept(Optional.of(stateOf(held, answer)));
          } else if (reachOf(held) == RulingRule.Reach.OWN_RAIL) {
            ServedBank bank = requireNonNull(world.bankFor(held.bank(), held.slot()));
            admit(List.of(bank), forRail(settlement, overruleBank, false), record, declined);
          } else if (overruleBank && ruled != Ending.EXECUTED) {
            unlessItsRailRuns(held, record, declined);
          } else if (overruleBank) {
            record.run();
          } else {
            unlessInAFile(held, record, declined);
          }
        });
  }

  /** A file is pending from the moment it is released, though its bank may never have had it. */
  private boolean isLeftToRail(Ending ruled, OpenClaim held, BankAnswer answer) {
    ServedBank bank = world.bankFor(held.bank(), held.slot());
    return ruled == Ending.REJECTED
        && answer == BankAnswer.PENDING
        && bank != null
        && bank.desk().weighsRulings();
  }

  /** Only the list for a person says that a slot is reopened, and at which bank. */
  private void admitIfReopened(
      Settlement ruling, boolean overruleBank, Runnable record, Consumer<String> declined) {
    SlotId slot = ruling.slot();
    RulingOn asked = forRail(ruling, overruleBank, true);
    world
        .ledger()
        .doubts(
            world.ledger().shardOf(slot),
            new DoubtQuery(List.of(), slot, 1),
            page -> {
              if (page.isEmpty()) {
                declined.accept("This gateway cannot reach the ledger's quorum.");
              } else if (page.get().isEmpty() || !page.get().getFirst().slot().equals(slot)) {
                record.run();
              } else if (page.get().getFirst().bank().isEmpty()) {
                admitForgotten(ruling, asked, record, declined);
              } else {
                String name = page.get().getFirst().bank();
                ServedBank bank = world.bankFor(name, slot);
                if (bank != null && bank.desk().weighsRulings()) {
                  admit(List.of(bank), asked, record, declined);
                } else if (overruleBank) {
                  record.run();
                } else {
                  declined.accept(lacksDirectoryOf(name));
                }
              }
            });
  }

  /** Nothing says which bank a forgotten attempt was for, so it may lie in any bank's outbox. */
  private void admitForgotten(
      Settlement ruling, RulingOn asked, Runnable record, Consumer<String> declined) {
    world
        .enrolments()
        .unseenFileBanks(
            world.ledger().shardOf(ruling.slot()),
            unseen -> {
              if (unseen.isEmpty()) {
                declined.accept(
                    "This gateway cannot learn from the ledger which banks take files.");
                return;
              }
              unseen.get().stream()
                  .filter(each -> each.served() || !asked.overruleBank())
                  .findFirst()
                  .map(Inquiries::inWords)
                  .ifPresentOrElse(
                      declined,
                      () -> admit(List.copyOf(world.banks().values()), asked, record, declined));
            });
  }

  private static String inWords(Enrolments.Unseen unseen) {
    return "That transfer may be in a file for "
        + unseen.bank()
        + ", whose directory this gateway does not have. "
        + (unseen.served()
            ? "Only a gateway that has every bank that takes files can take this ruling."
            : "Give one gateway every bank that takes files. If no gateway has that directory any more, overrule the bank.");
  }

  private RulingOn forRail(Settlement ruling, boolean overruleBank, boolean reopened) {
    var attempt = new Attempt(ruling.slot().reference(world.genesis()), ruling.attempt());
    return new RulingOn(attempt, ruling.ending(), overruleBank, reopened);
  }

  /** Goes on only if none of these banks' rails objects. */
  private void admit(
      List<ServedBank> banks, RulingOn ruling, Runnable record, Consumer<String> declined) {
    var obstacles = new ArrayList<String>();
    Runnable answered =
        Countdown.of(
            banks.size() + 1,
            () -> obstacles.stream().findFirst().ifPresentOrElse(declined, record));
    for (ServedBank bank : banks) {
      bank.desk()
          .admit(
              ruling,
              obstacle -> {
                obstacle.ifPresent(obstacles::add);
                answered.run();
              });
    }
    answered.run();
  }

  /** Only a gateway on the attempt's own rail can see whether it may still reach the bank. */
  private void unlessItsRailRuns(OpenClaim held, Runnable record, Consumer<String> declined) {
    ServedBank bank = requireNonNull(world.bankFor(held.bank(), held.slot()));
    var number = new AttemptNumber(held.attempt());
    String reference = attemptOf(held).reference();
    askShard(
        bank,
        held,
        declined,
        answer -> {
          if (!world.enrolments().knowsAll(answer)) {
            declined.accept(
                "The ledger has just resumed, and has yet to hear which gateways run. Repeat this in a moment.");
          } else if (answer.running().otherRails().stream()
              .noneMatch(rail -> number.isFor(rail, reference))) {
            record.run();
          } else {
            declined.accept(
                "Only a gateway that has "
                    + held.bank()
                    + "'s old settings takes this ruling, and only once that transfer can no longer leave or arrive.");
          }
        });
  }

  /** Only a gateway with the bank's directory can keep a ruling for later reports to contradict. */
  private void unlessInAFile(OpenClaim held, Runnable record, Consumer<String> declined) {
    var question =
        new Departure(
            new HeldAttempt(held.slot(), held.attempt()),
            held.bank(),
            Departure.UNNAMED,
            Departure.UNNAMED);
    world
        .ledger()
        .depart(
            world.ledger().shardOf(held.slot()),
            List.of(question),
            reply -> {
              if (reply.isEmpty()) {
                declined.accept("This gateway cannot reach the ledger's quorum.");
              } else if (reply.get().stream().noneMatch(Departure::isFile)) {
                record.run();
              } else {
                declined.accept(lacksDirectoryOf(held.bank()));
              }
            });
  }

  private static String lacksDirectoryOf(String bank) {
    return "That transfer went in a file, and this gateway does not have "
        + bank
        + "'s directory. If no gateway has it any more, overrule the bank.";
  }

  private void askBank(OpenClaim doubt, boolean fence, Consumer<BankAnswer> done) {
    ServedBank bank = world.bankFor(doubt.bank(), doubt.slot());
    if (bank == null) {
      done.accept(BankAnswer.UNKNOWN);
    } else {
      bank.desk().enquireAbout(doubt, attemptOf(doubt).reference(), fence, done);
    }
  }

  private Attempt attemptOf(OpenClaim doubt) {
    return new Attempt(doubt.slot().reference(world.genesis()), doubt.attempt());
  }

  private PaymentState stateOf(SlotId slot, Status status) {
    return new PaymentState(slot, slot.reference(world.genesis()), status, false);
  }

  private PaymentState stateOf(OpenClaim held, BankAnswer answer) {
    if (answer == BankAnswer.EXECUTED) {
      return stateOf(held.slot(), Status.EXECUTED);
    }
    boolean atBank =
        answer == BankAnswer.PENDING || (answer == BankAnswer.NOT_SEEN && !held.isOverdue());
    String reference = held.slot().reference(world.genesis());
    return new PaymentState(held.slot(), reference, Status.IN_DOUBT, atBank);
  }

  private static Status statusOf(SlotState state) {
    return switch (state) {
      case SlotState.Settled(Fate fate) -> Status.of(fate);
      case SlotState.Open _ -> Status.UNCLAIMED;
      default -> Status.IN_DOUBT;
    };
  }
}
