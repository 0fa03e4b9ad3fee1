package org.tallyway.ledger;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallyway.ledger.rules.Checking;
import org.tallyway.ledger.rules.Departing;
import org.tallyway.ledger.rules.Earmarking;
import org.tallyway.ledger.rules.FactListing;
import org.tallyway.ledger.rules.OpenClaims;
import org.tallyway.ledger.rules.Replaying;
import org.tallyway.ledger.rules.Reporting;
import org.tallyway.ledger.rules.Sourcing;
import org.tallyway.ledger.rules.Spending;
import org.tallyway.ledger.rules.Stopping;
import org.tallyway.ledger.rules.Witnessing;
import org.tallyway.ledger.store.BankRegister;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.EncryptedAmounts;
import org.tallyway.ledger.store.OrderLink;
import org.tallyway.ledger.store.Origin;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledger.store.Roster;
import org.tallyway.ledger.store.StoreScrub;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.Keeping;
import org.tallyway.ledgerapi.LateExecution;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.Mark;
import org.tallyway.ledgerapi.Retelling;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnOrder;
import org.tallyway.ledgerapi.ReturnsRead;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.ledgerapi.Settlements;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.ledgerapi.Sharing;
import org.tallyway.ledgerapi.SlotOrder;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.decision.RecordCipher;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.replication.StateMachine;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.WriteBehind;
import org.tallyway.spend.Earmark;

/** One shard's replicated state. An entry holds several commands, and gives a reply to each. */
final class LedgerMachine implements StateMachine<List<Optional<byte[]>>> {
  /** The store's place inside the machine's directory. */
  static final String STORE = "claims";

  private final int shard;
  private final RecordCipher cipher;
  private final ShardMap foundingMap;
  private final KeyValue files;
  private final Executor background;
  private final ClaimStore store;
  private final Spending spending;
  private final OpenClaims openClaims;
  private final Checking checking;
  private final Reporting reporting;
  private final FactListing facts;
  private final Earmarking earmarking;
  private final Departing departing;
  private final Stopping stopping;
  private final Sourcing sourcing;
  private final OrderLink.Cipher ofOrders;
  private final Replaying replaying;
  private Optional<StoreScrub> scrub = Optional.empty();

  LedgerMachine(
      Ledger.Shard shard, KeyValue files, Loop loop, Executor background, Witnessing witnessed) {
    this.shard = shard.number();
    cipher = shard.cipher();
    foundingMap = ShardMap.of(shard.heard().get().founded());
    this.files = new WriteBehind(new EncryptedAmounts(files, cipher), background);
    this.background = background;
    store = new ClaimStore(this.files, loop::nanoTime);
    openClaims = new OpenClaims(store, loop::nanoTime);
    spending = new Spending(store, loop::nanoTime, openClaims, witnessed);
    facts = new FactListing(store, spending, witnessed);
    checking = new Checking(store);
    departing = new Departing(store, spending);
    stopping = new Stopping(store, spending, departing);
    sourcing = new Sourcing(store, openClaims);
    earmarking = new Earmarking(store, loop::nanoTime);
    reporting = new Reporting(store, spending, openClaims);
    ofOrders = shard.ofOrders();
    spending.recallUncopiedCancellations(ofOrders);
    replaying = new Replaying(store, spending, ofOrders);
  }

  void closeFirst(StoreScrub ofItsStore) {
    scrub = Optional.of(ofItsStore);
  }

  ClaimStore store() {
    return store;
  }

  /** An added shard holds nothing until its log has a map that deals it slots. */
  ShardMap shardMap() {
    return store.grownMap().orElse(foundingMap);
  }

  Seen seen() {
    return new Seen(shard, store.history().generation(), store.appliedIndex());
  }

  Spending spending() {
    return spending;
  }

  OpenClaims openClaims() {
    return openClaims;
  }

  Reporting reporting() {
    return reporting;
  }

  FactListing facts() {
    return facts;
  }

  Sourcing sourcing() {
    return sourcing;
  }

  Checking checking() {
    return checking;
  }

  @Override
  public long appliedIndex() {
    return store.appliedIndex();
  }

  @Override
  public List<Optional<byte[]>> apply(long index, byte[] entry) {
    var replies = new ArrayList<Optional<byte[]>>();
    for (Command command : Command.split(entry)) {
      replies.add(read(command).map(Supplier::get));
      store.orders().link(ofOrders);
    }
    store.applied(index);
    return replies;
  }

  /** Reads a command whole before it changes anything, so that a malformed one changes nothing. */
  private Optional<Supplier<byte[]>> read(Command command) {
    byte[] body = command.body();
    try {
      return Optional.of(
          switch (command.type()) {
            case ENCRYPTED ->
                read(command.decrypted(cipher))
                    .orElseThrow(() -> new InvalidException("the command inside is malformed"));
            case PRESENT -> present(LedgerWire.BUNDLES.decode(body));
            case SETTLE -> done(this::settle, LedgerWire.SETTLEMENTS.decode(body));
            case SETTLE_AND_RETURN -> {
              Settlements given = LedgerWire.SETTLEMENTS_AND_RETURNS.decode(body);
              given.returns().forEach(this::own);
              yield done(this::settle, given);
            }
            case SETTLE_DESPITE_BAR ->
                done(spending::settleDespiteBar, LedgerWire.SETTLEMENTS.decode(body));
            case BEGIN_CHECK -> done(checking::begin, LedgerWire.BEGIN_CHECK.decode(body));
            case FINISH_CHECK -> done(checking::finish, LedgerWire.FINISH_CHECK.decode(body));
            case FOUND -> done(store::found, Decoder.parse(body, Origin::decode));
            case BEGIN_ERA -> done(store.history()::beginEra, Decoder.parse(body, Decoder::i64));
            case NOTE_WITNESSED ->
                done(_ -> store.history().noteWitnessed(), LedgerWire.DONE.decode(body));
            case DOUBT_RETURNS ->
                done(store.history()::doubtReturns, LedgerWire.YES_OR_NO.decode(body));
            case CLOSE_FACTS -> done(store::closeFacts, Decoder.parse(body, Decoder::i64));
            case CLOSE_COPIED_FACTS -> Decoder.parse(body, in -> closeFacts(in.i64(), in.i64()));
            case ROSTER -> done(store.history()::relyOn, Decoder.parse(body, Roster::decode));
            case JUDGE_MARK -> done(store.history()::judge, Decoder.parse(body, Mark::decode));
            case RETURN -> returned(own(LedgerWire.RETURN.decode(body)));
            case UNNUMBERED_RETURN ->
                done(
                    reporting::recordUnnumbered,
                    Decoder.parse(body, in -> own(new Return(SlotId.decode(in), in.bool()))));
            case NUMBER_RETURNS ->
                done(_ -> store.returns().numberAll(), LedgerWire.DONE.decode(body));
            case RESUME -> done(this::resume, Decoder.parse(body, Resumption::decode));
            case LINK -> done(earmarking::follow, Decoder.parse(body, Earmarking.Link::decode));
            case EARMARK ->
                earmark(Decoder.parse(body, in -> in.list(LedgerWire.MAX_ITEMS, Earmark::decode)));
            case ORPHAN_EARMARKS -> done(_ -> earmarking.orphanAll(), LedgerWire.DONE.decode(body));
            case WITHDRAW -> done(earmarking::withdraw, LedgerWire.SLOTS.decode(body));
            case SHARE -> share(spending::share, Sharing.FORMAT.decode(body));
            case SHARE_DESPITE_BAR ->
                share(spending::shareDespiteBar, LedgerWire.ATTEMPT.decode(body));
            case DEPART -> depart(LedgerWire.DEPARTURES.decode(body));
            case SILENT_EXECUTE_LATE -> executeLate(LedgerWire.LATE_EXECUTION.decode(body));
            case EXECUTE_LATE -> {
              LateExecution word = LedgerWire.LATE_EXECUTION.decode(body);
              yield announcing(List.of(word), executeLate(word));
            }
            case RETURNS_READ -> returnsRead(ReturnsRead.FORMAT.decode(body));
            case SILENT_RETELL -> retell(LedgerWire.RETELLING.decode(body));
            case RETELL -> {
              Retelling told = LedgerWire.RETELLING.decode(body);
              yield announcing(told.words(), retell(told));
            }
            case DISOWN -> done(sourcing::disown, LedgerWire.DISOWNING.decode(body));
            case PARK -> obey(SlotOrder.Kind.PARK, body);
            case UNPARK -> obey(SlotOrder.Kind.UNPARK, body);
            case TAKE_BACK -> obey(SlotOrder.Kind.TAKE_BACK, body);
            case RECALL -> done(stopping::recall, own(LedgerWire.SLOTS.decode(body)));
            case BEGIN_LAST_WORDS ->
                done(_ -> store.lastWords().begin(), LedgerWire.DONE.decode(body));
            case SLOT_ORDER -> obey(Decoder.parse(body, SlotOrder::decode));
            case RETURN_ORDER -> returned(Decoder.parse(body, ReturnOrder::decode));
            case INTRODUCE ->
                done(
                    all -> all.forEach(store.gateways()::introduce), LedgerWire.NAMES.decode(body));
            case ENROL_IF_NEWEST ->
                Decoder.parse(body, in -> enrol(BankRegister.Entry.decode(in), Seen.decode(in)));
            case FORGET_GATEWAYS -> done(store.gateways()::forget, LedgerWire.NAMES.decode(body));
            case ORDERS_COPIED ->
                done(store.orders()::noteCopied, Decoder.parse(body, Decoder::i64));
            case ENROL -> done(sourcing::enrol, Decoder.parse(body, BankRegister.Entry::decode));
            case BARE_ENROL ->
                done(store.banks()::record, Decoder.parse(body, BankRegister.Entry::decode));
            case FREEZES ->
                done(store::takeFreezes, Decoder.parse(body, ShardFreezes.Offer::decode));
            case RECORD_ACT -> done(store::record, Decoder.parse(body, Act::decode));
            case DOUBT_FREEZES ->
                done(store.freezes()::doubt, Decoder.parse(body, ShardFreezes.Lack::decode));
            case BEGIN_ORDERS -> done(_ -> store.beginOrders(), LedgerWire.DONE.decode(body));
            case STAGE_ORDERS ->
                done(store.lostOrders()::stage, Decoder.parse(body, Keeping.Page::decode));
            case REPLAY_ORDERS ->
                done(replaying::replay, Decoder.parse(body, Replaying.Finding::decode));
            case TAKE_MAP -> done(this::takeMap, Decoder.parse(body, ShardMap::decode));
            case FOLLOW_MAP -> done(store::follow, Decoder.parse(body, ShardMap::decode));
            case EXPLAIN ->
                done(store.rejections()::keep, Decoder.parse(body, Grounds::decodeStored));
          });
    } catch (InvalidException malformed) {
      return Optional.empty();
    }
  }

  private Supplier<byte[]> closeFacts(long utcMs, long linksCopied) {
    return done(copied -> store.closeFacts(utcMs, copied), linksCopied);
  }

  private void takeMap(ShardMap map) {
    if (shard >= shardMap().count() && shard < map.count()) {
      store.freezes().doubt(ShardFreezes.Lack.ADDED);
    }
    store.follow(map);
  }

  private boolean holds(Run run) {
    return run.shard(shardMap()) == shard;
  }

  private Supplier<byte[]> present(List<Bundle> bundles) {
    InvalidException.require(!store.history().isRolledBack(), "the shard was rolled back");
    InvalidException.require(
        store.freezes().lack() == ShardFreezes.Lack.NONE || !spending.wouldGrant(bundles),
        "the shard may lack a freeze");
    // Two shards that both took one slot would both grant it.
    bundles.forEach(bundle -> InvalidException.require(holds(bundle.run()), "wrong shard"));
    return () -> LedgerWire.STATES.encode(spending.present(bundles));
  }

  private Supplier<byte[]> earmark(List<Earmark> earmarks) {
    earmarks.forEach(
        earmark -> InvalidException.require(holds(earmark.slot().run()), "wrong shard"));
    return done(earmarking::add, earmarks);
  }

  private void resume(Resumption order) {
    earmarking.orphanAll();
    store.resume(order);
    openClaims.noteResumed();
  }

  private <T> Supplier<byte[]> share(Predicate<T> rule, T held) {
    InvalidException.require(!store.history().isRolledBack(), "the shard was rolled back");
    return () -> LedgerWire.YES_OR_NO.encode(rule.test(held));
  }

  private void settle(Settlements settlements) {
    spending.settle(settlements);
    departing.forgetEnded(settlements);
    settlements.returns().forEach(reporting::record);
  }

  private Supplier<byte[]> depart(List<Departure> departures) {
    InvalidException.require(!store.history().isRolledBack(), "the shard was rolled back");
    departures.forEach(
        each -> InvalidException.require(holds(each.held().slot().run()), "wrong shard"));
    return () -> LedgerWire.FILES.encode(departing.record(departures));
  }

  private Supplier<byte[]> obey(SlotOrder.Kind kind, byte[] slots) {
    return done(all -> stopping.obey(kind, all), own(LedgerWire.SLOTS.decode(slots)));
  }

  private Supplier<byte[]> obey(SlotOrder order) {
    var _ = own(order.slots());
    return () -> LedgerWire.YES_OR_NO.encode(stopping.obey(order));
  }

  private Supplier<byte[]> enrol(BankRegister.Entry entry, Seen seen) {
    return () -> LedgerWire.YES_OR_NO.encode(sourcing.enrol(entry, seen));
  }

  private Supplier<byte[]> announcing(List<LateExecution> words, Supplier<byte[]> taking) {
    return () -> {
      byte[] answer = taking.get();
      words.forEach(word -> spending.announceIfReopened(word.slot()));
      return answer;
    };
  }

  private Supplier<byte[]> executeLate(LateExecution word) {
    InvalidException.require(holds(word.slot().run()), "wrong shard");
    return () -> LedgerWire.YES_OR_NO.encode(spending.executeLate(word));
  }

  private Supplier<byte[]> returnsRead(ReturnsRead word) {
    return () -> LedgerWire.NUMBER.encode(store.banks().returnsRead().record(word));
  }

  private Supplier<byte[]> retell(Retelling told) {
    told.words().forEach(word -> InvalidException.require(holds(word.slot().run()), "wrong shard"));
    return () -> LedgerWire.NUMBER.encode(spending.retell(told));
  }

  private List<SlotId> own(List<SlotId> slots) {
    slots.forEach(slot -> InvalidException.require(holds(slot.run()), "wrong shard"));
    return slots;
  }

  private Return own(Return word) {
    InvalidException.require(holds(word.slot().run()), "wrong shard");
    return word;
  }

  private Supplier<byte[]> returned(Return word) {
    return () -> LedgerWire.REPORT.encode(reporting.record(word));
  }

  private Supplier<byte[]> returned(ReturnOrder order) {
    var _ = own(order.word());
    return () -> ReturnOrder.Answer.FORMAT.encode(reporting.record(order));
  }

  private static <T> Supplier<byte[]> done(Consumer<T> rule, T request) {
    return () -> {
      rule.accept(request);
      return LedgerWire.DONE.encode(true);
    };
  }

  @Override
  public CompletableFuture<Void> persist() {
    return afterWriteBack(files::flush);
  }

  @Override
  public CompletableFuture<Void> export(Path target) {
    return afterWriteBack(() -> files.checkpoint(target.resolve(STORE)));
  }

  private CompletableFuture<Void> afterWriteBack(Runnable slowStep) {
    store.writeBack();
    return CompletableFuture.runAsync(slowStep, background);
  }

  @Override
  public void close() {
    scrub.ifPresent(StoreScrub::close);
    files.close();
  }
}
