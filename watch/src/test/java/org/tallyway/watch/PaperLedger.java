package org.tallyway.watch;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.ChangeQuery;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.ClaimPage;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.Disowning;
import org.tallyway.ledgerapi.DoubtQuery;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.HandOvers;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LateExecution;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.ledgerapi.PlaceLoan;
import org.tallyway.ledgerapi.RateLoan;
import org.tallyway.ledgerapi.Retelling;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnList;
import org.tallyway.ledgerapi.ReturnOrder;
import org.tallyway.ledgerapi.ReturnsRead;
import org.tallyway.ledgerapi.Rival;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.ShardFacts;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.SlotOrder;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Settlement.Ending;
import org.tallyway.spend.SlotState;

/** A ledger of one shard that only remembers which receipts were claimed. */
final class PaperLedger implements LedgerApi {
  /** Claims that no watch has checked, by slot. */
  final NavigableMap<Long, PublicPart> unchecked = new TreeMap<>();

  /** Receipts that one replica granted early, and no quorum saw. */
  final List<PublicPart> strays = new ArrayList<>();

  @Override
  public int shards() {
    return 1;
  }

  @Override
  public int shardOf(SlotId slot) {
    return 0;
  }

  @Override
  public boolean isSureOf(SlotId slot) {
    return true;
  }

  @Override
  public void beginCheck(int shard, Check.Begin begin, Consumer<Optional<ClaimPage>> done) {
    List<PublicPart> parts =
        unchecked.values().stream()
            .filter(part -> part.lane() == begin.lane() && part.window() < begin.windows())
            .toList();
    done.accept(
        Optional.of(
            new ClaimPage(
                Run.firstOf(begin.windows()),
                parts.stream().mapToLong(PublicPart::slot).toArray(),
                parts.stream().map(part -> part.leaf().hash()).toList())));
  }

  @Override
  public void receipts(int shard, List<SlotId> slots, Consumer<Optional<List<PublicPart>>> done) {
    done.accept(
        Optional.of(
            slots.stream().flatMap(id -> Stream.ofNullable(unchecked.get(id.slot()))).toList()));
  }

  @Override
  public void finishCheck(int shard, Check.Finish finish, Consumer<Boolean> done) {
    unchecked
        .values()
        .removeIf(
            part -> part.lane() == finish.lane() && part.slot() < finish.endRun() * Run.SLOTS);
    done.accept(true);
  }

  @Override
  public void present(int shard, List<Bundle> bundles, Ending<List<SlotState>> done) {
    throw new UnsupportedOperationException("only gateways claim");
  }

  @Override
  public void strays(int shard, Check.Begin windows, Consumer<List<PublicPart>> found) {
    List<PublicPart> sealed =
        strays.stream().filter(part -> part.window() < windows.windows()).toList();
    if (!sealed.isEmpty()) {
      found.accept(sealed);
    }
  }

  @Override
  public void straysChecked(int shard, List<PublicPart> checked) {
    strays.removeAll(checked);
  }

  @Override
  public void disown(int shard, Disowning word, Consumer<Optional<List<HeldAttempt>>> done) {
    throw new UnsupportedOperationException("only gateways send");
  }

  @Override
  public void freezes(int shard, ShardFreezes.Offer offer, Consumer<Optional<ShardFreezes>> done) {
    throw new UnsupportedOperationException("only gateways call this");
  }

  @Override
  public void record(int shard, Act act, Consumer<Boolean> done) {
    throw new UnsupportedOperationException("only gateways call this");
  }

  @Override
  public void acts(int shard, long after, Consumer<Optional<List<ActList.Placed>>> done) {
    throw new UnsupportedOperationException("only gateways call this");
  }

  @Override
  public void takeBack(int shard, List<SlotId> slots, Consumer<Boolean> done) {
    throw new UnsupportedOperationException("only gateways call this");
  }

  @Override
  public void seen(int shard, Consumer<Optional<Seen>> done) {
    throw new UnsupportedOperationException("only gateways call this");
  }

  @Override
  public void order(SlotOrder order, Consumer<Boolean> done) {
    throw new UnsupportedOperationException("only gateways call this");
  }

  @Override
  public void orderReturn(ReturnOrder order, Consumer<Optional<ReturnOrder.Answer>> done) {
    throw new UnsupportedOperationException("only gateways call this");
  }

  @Override
  public void recall(int shard, List<SlotId> slots, Consumer<Boolean> done) {
    park(shard, slots, true, done);
  }

  @Override
  public void park(int shard, List<SlotId> slots, boolean parked, Consumer<Boolean> done) {
    throw new UnsupportedOperationException("only gateways park");
  }

  @Override
  public void settle(int shard, Settlements settlements, Consumer<Boolean> done) {
    throw new UnsupportedOperationException("only gateways settle");
  }

  @Override
  public void look(SlotId slot, Consumer<Optional<SlotState>> done) {
    throw new UnsupportedOperationException("only gateways look");
  }

  @Override
  public void outcomes(
      int shard, List<OutcomeQuery> queries, Consumer<Optional<List<PaymentReport>>> done) {
    throw new UnsupportedOperationException("it keeps no outcomes");
  }

  @Override
  public void pending(int shard, List<HeldAttempt> attempts, Consumer<Boolean> done) {
    throw new UnsupportedOperationException("only gateways hear from banks");
  }

  @Override
  public void attend(int shard, List<SlotId> slots) {
    throw new UnsupportedOperationException("only gateways wait for banks");
  }

  @Override
  public void rivals(int shard, List<SlotId> slots, Consumer<Optional<List<Rival>>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void unattended(int shard, List<SlotId> slots, Consumer<Optional<List<OpenClaim>>> done) {
    throw new UnsupportedOperationException("only gateways wait for claims");
  }

  @Override
  public void returns(int shard, SlotId from, Consumer<Optional<ReturnList<SlotId>>> done) {
    throw new UnsupportedOperationException("only gateways list returns");
  }

  @Override
  public void facts(int shard, ShardFacts.Query query, Consumer<Optional<ShardFacts>> done) {
    throw new UnsupportedOperationException("only gateways read facts");
  }

  @Override
  public void returnChanges(
      int shard, ChangeQuery query, Consumer<Optional<ReturnList<ReturnChanges.Change>>> done) {
    throw new UnsupportedOperationException("only gateways list returns");
  }

  @Override
  public void returned(Return word, Consumer<Optional<PaymentReport>> done) {
    throw new UnsupportedOperationException("only gateways record returns");
  }

  @Override
  public void handOvers(int shard, HandOvers.Query query, Consumer<Optional<HandOvers>> done) {
    throw new UnsupportedOperationException("only gateways list hand-overs");
  }

  @Override
  public void doubts(int shard, DoubtQuery query, Consumer<Optional<List<OpenClaim>>> done) {
    throw new UnsupportedOperationException("only gateways list doubts");
  }

  @Override
  public void notPending(int shard, List<HeldAttempt> attempts, Consumer<Boolean> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void atBank(int shard, DoubtQuery query, Consumer<Optional<List<OpenClaim>>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void share(HeldAttempt held, boolean forLog, Consumer<Boolean> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void depart(int shard, List<Departure> departures, Consumer<Optional<List<String>>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void returnsRead(ReturnsRead word, Consumer<Optional<Long>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void retell(int shard, Retelling told, Consumer<Optional<Long>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void executeLate(LateExecution word, Consumer<Boolean> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void enrol(
      int shard, List<Enrolment> banks, Consumer<Optional<List<Enrolment.Answer>>> done) {
    throw new AssertionError("a watch serves no bank");
  }

  @Override
  public void borrowRate(RateLoan loan, Consumer<Optional<Long>> lent) {
    throw new AssertionError("a watch serves no bank");
  }

  @Override
  public void borrowPlace(PlaceLoan loan, Consumer<Optional<Boolean>> lent) {
    throw new AssertionError("a watch serves no bank");
  }

  @Override
  public void giveBackPlace(PlaceLoan loan) {
    throw new AssertionError("a watch serves no bank");
  }

  @Override
  public void grounds(SlotId slot, Consumer<Optional<Grounds>> done) {
    throw new UnsupportedOperationException();
  }
}
