package org.tallyway.ledgerapi;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.SlotState;

/**
 * The spend ledger, as gateways and watches use it. Call it on one loop. Each callback runs once,
 * on that loop, within about two seconds. An empty answer means that the shard's quorum could not
 * be reached, and the call may or may not have taken effect. Every call is safe to repeat.
 */
public interface LedgerApi extends OutcomeReader {
  /** Few enough that a listing does not hold up the claims behind it. */
  int RETURNS_IN_PAGE = 256;

  /** How many shards are dealt slots. It can grow. */
  int shards();

  /**
   * Whether {@link #shardOf} is certain, as it is for any window that this node has seen reserved.
   * Of any other slot, a read never says that it is unclaimed: it gives no answer, or {@code
   * UNKNOWN}.
   */
  boolean isSureOf(SlotId slot);

  /** Told how a call ended. */
  @FunctionalInterface
  interface Ending<T> {
    /**
     * @param mayHaveRun false if no replica took the call, so that it changed nothing
     */
    void ended(Optional<T> reply, boolean mayHaveRun);
  }

  /** Claims, cancels or asks about receipts. Gives a state for each presentation, in order. */
  void present(int shard, List<Bundle> bundles, Ending<List<SlotState>> done);

  /** Records how attempts ended, and says whether that is now durable. */
  void settle(int shard, Settlements settlements, Consumer<Boolean> done);

  /**
   * A slot's current state, whichever receipt it belongs to: it is never a grant, or about a
   * receipt.
   */
  void look(SlotId slot, Consumer<Optional<SlotState>> done);

  /** The shard's claims for one bank that are held, executed or rejected. */
  void handOvers(int shard, HandOvers.Query query, Consumer<Optional<HandOvers>> done);

  /**
   * Overdue claims. One that its bank is known to have is listed only to a caller that names the
   * bank, and only when it is time to ask again.
   */
  void doubts(int shard, DoubtQuery query, Consumer<Optional<List<OpenClaim>>> done);

  /** Tells the leader that the banks have these attempts, and have not settled them. */
  void pending(int shard, List<HeldAttempt> attempts, Consumer<Boolean> done);

  /** Tells every replica that this gateway is waiting for these slots' banks. It may be lost. */
  void attend(int shard, List<SlotId> slots);

  /**
   * These slots' claims whose gateways seem to be lost. It only paces enquiries, and has barred
   * slots listed as doubts.
   */
  void unattended(int shard, List<SlotId> slots, Consumer<Optional<List<OpenClaim>>> done);

  /** How each of these slots stands, whichever receipt has it. It changes nothing. */
  void rivals(int shard, List<SlotId> slots, Consumer<Optional<List<Rival>>> done);

  /** Records a return, if the payment was executed, and says how it stands afterwards. */
  void returned(Return word, Consumer<Optional<PaymentReport>> done);

  /**
   * Up to {@link #RETURNS_IN_PAGE} of a lane's payments that came back, in order, from a slot on.
   */
  void returns(int shard, SlotId from, Consumer<Optional<ReturnList<SlotId>>> done);

  /** Up to {@link #RETURNS_IN_PAGE} changes to the shard's returns, oldest first. */
  void returnChanges(
      int shard, ChangeQuery query, Consumer<Optional<ReturnList<ReturnChanges.Change>>> done);

  /** The shard's next facts of one lane. */
  void facts(int shard, ShardFacts.Query query, Consumer<Optional<ShardFacts>> done);

  /** Gives the time that is recorded for the rail afterwards, or zero. */
  void returnsRead(ReturnsRead word, Consumer<Optional<Long>> done);

  /** Takes back what {@link #pending} said. */
  void notPending(int shard, List<HeldAttempt> attempts, Consumer<Boolean> done);

  /** The claims that banks have and have not settled. */
  void atBank(int shard, DoubtQuery query, Consumer<Optional<List<OpenClaim>>> done);

  /**
   * Renumbers a held attempt as {@link AttemptNumber#shared}, and says whether it is now held so.
   *
   * @param forLog whether the log sent the receipt, so that a parked slot is not shared
   */
  void share(HeldAttempt held, boolean forLog, Consumer<Boolean> done);

  /** Records a sender's word, and gives some of the overdue attempts that it has not disowned. */
  void disown(int shard, Disowning word, Consumer<Optional<List<HeldAttempt>>> done);

  /** Bars the log's own claims from these slots, or lifts that, and says whether it is durable. */
  void park(int shard, List<SlotId> slots, boolean parked, Consumer<Boolean> done);

  /** Parks cancelled payouts, and lets those that are held be withdrawn from their files. */
  void recall(int shard, List<SlotId> slots, Consumer<Boolean> done);

  /**
   * Lets the slots' held attempts be withdrawn from bank files that have not left. A slot whose
   * attempt is withdrawn is unspent and parked.
   */
  void takeBack(int shard, List<SlotId> slots, Consumer<Boolean> done);

  /** How far the shard has got, for the next two calls. Only once the upgrade is finished. */
  void seen(int shard, Consumer<Optional<Seen>> done);

  /**
   * Parks, unparks or takes back each slot that no later order has turned the other way. Says
   * whether that was all of them, and is durable.
   */
  void order(SlotOrder order, Consumer<Boolean> done);

  /** Like {@link #returned}, unless the payment's return has had a later word. */
  void orderReturn(ReturnOrder order, Consumer<Optional<ReturnOrder.Answer>> done);

  /** Adds these freezes to the shard's, even while it grants nothing. */
  void freezes(int shard, ShardFreezes.Offer offer, Consumer<Optional<ShardFreezes>> done);

  /**
   * Adds an order to the audit feed, and says whether that is durable. A repeat is listed again.
   */
  void record(int shard, Act act, Consumer<Boolean> done);

  /** The shard's next acts. */
  void acts(int shard, long after, Consumer<Optional<List<ActList.Placed>>> done);

  /** Names the files that held attempts leave in. Gives each one's name afterwards, in order. */
  void depart(int shard, List<Departure> departures, Consumer<Optional<List<String>>> done);

  /**
   * Makes a payment read as executed after all, and says whether that needs no more telling. It
   * does while the attempt is held, since the word that this corrects may be on its way.
   */
  void executeLate(LateExecution word, Consumer<Boolean> done);

  /**
   * Gives the generation in which the shard still waits for this bank, or {@link Retelling#NONE}.
   */
  void retell(int shard, Retelling told, Consumer<Optional<Long>> done);

  /** Records how this gateway serves its banks, and gives an answer for each, in order. */
  void enrol(int shard, List<Enrolment> banks, Consumer<Optional<List<Enrolment.Answer>>> done);

  /** Says whether shard 0 has lent the place. Any thread may call this, and the next. */
  void borrowPlace(PlaceLoan loan, Consumer<Optional<Boolean>> lent);

  void giveBackPlace(PlaceLoan loan);

  /** Gives the rate that shard 0 has lent. */
  void borrowRate(RateLoan loan, Consumer<Optional<Long>> lent);

  /** Why a bank rejected a payment. The text is empty if it gave no reason. */
  void grounds(SlotId slot, Consumer<Optional<Grounds>> done);

  /** For pinned watches, like the next two. {@link ClaimAudit} drives all three. */
  void beginCheck(int shard, Check.Begin begin, Consumer<Optional<ClaimPage>> done);

  /** The receipts claimed in these slots, leaving out any that the ledger no longer keeps. */
  void receipts(int shard, List<SlotId> slots, Consumer<Optional<List<PublicPart>>> done);

  void finishCheck(int shard, Check.Finish finish, Consumer<Boolean> done);

  /**
   * Asks every replica for the receipts in these windows that an older release granted before a
   * quorum had them. Calls back for each replica that has some.
   */
  void strays(int shard, Check.Begin windows, Consumer<List<PublicPart>> found);

  /** Says that these strays match the seal, or are filed as evidence. */
  void straysChecked(int shard, List<PublicPart> strays);
}
