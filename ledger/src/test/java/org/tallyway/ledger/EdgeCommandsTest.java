package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledger.rules.Earmarking;
import org.tallyway.ledger.rules.Replaying;
import org.tallyway.ledger.store.BankRegister;
import org.tallyway.ledger.store.OrderResult;
import org.tallyway.ledger.store.Origin;
import org.tallyway.ledger.store.Resumption;
import org.tallyway.ledger.store.Roster;
import org.tallyway.ledger.store.SpentDigest;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.Disowning;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.Grounds;
import org.tallyway.ledgerapi.HeldAttempt;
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
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.Settings;
import org.tallyway.spend.Earmark;
import org.tallyway.spend.Presentation;
import org.tallyway.testkit.EdgeValues;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;

/** An entry is committed before it is applied, so one that throws halts its shard for good. */
class EdgeCommandsTest {
  private static final int SEEDS = Integer.getInteger("tallyway.edge.seeds", 500);
  private static final int COMMANDS = 150;
  private static final Ledger.Shard SHARD = new Ledger.Shard(0, 1);
  private static final SlotId LAST = new SlotId(0, Decoder.MAX_NUMBER);
  private static final List<SlotId> SLOTS =
      List.of(
          SlotId.FIRST,
          new SlotId(0, 1),
          new SlotId(0, Decoder.MAX_NUMBER - 1),
          LAST,
          new SlotId(1, 0),
          new SlotId(Genesis.MAX_LANES - 1, Decoder.MAX_NUMBER));
  private static final PublicKey KEY = SigningKey.generate(new SplittableRandom(1)).publicKey();

  private final SimulatedClock clock = new SimulatedClock();

  @Test
  void aShardWhoseLogParksTheLastSlotStartsAndKeepsThatOrder() {
    LedgerMachine machine = open(new MemoryKeyValue());
    List<SlotId> slots = List.of(LAST, new SlotId(1, 0));
    machine.apply(
        1, Command.join(List.of(Command.beginEra(new SplittableRandom(1)), Command.beginOrders())));

    machine.apply(
        2, Command.join(List.of(new Command(Command.Type.PARK, LedgerWire.SLOTS.encode(slots)))));

    Bytes link = machine.store().orders().after(1, 2).links().getFirst();
    assertThat(SHARD.ofOrders().open(2, link).results())
        .containsExactly(new OrderResult.SlotsChanged(OrderResult.Change.PARKED, slots));
  }

  @Test
  void noCommandsHaltAReplicaOrMakeItDifferFromOneThatRestarts() {
    Map<String, String> halts = new TreeMap<>();
    Set<Command.Type> taken = EnumSet.noneOf(Command.Type.class);
    for (int seed = 0; seed < SEEDS; seed++) {
      var tried = new ArrayList<Command.Type>();
      try {
        run(new SplittableRandom(seed), tried, taken);
      } catch (RuntimeException halt) {
        halts.putIfAbsent(
            Stream.of(halt.getStackTrace())
                    .filter(frame -> frame.getClassName().startsWith("org.tallyway"))
                    .limit(6)
                    .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                    .toList()
                + " "
                + halt,
            "seed " + seed + ", " + tried.getLast());
      }
    }

    assertThat(halts).isEmpty();
    assertThat(taken).containsExactlyInAnyOrder(Command.Type.values());
  }

  private void run(SplittableRandom random, List<Command.Type> tried, Set<Command.Type> taken) {
    var edges = new EdgeValues(random);
    List<SlotId> slots = Stream.generate(() -> edges.oneOf(SLOTS)).limit(3).toList();
    edges.making(SlotId.class, () -> edges.oneOf(slots));
    edges.making(PublicKey.class, () -> KEY);
    edges.making(Freezes.class, () -> freezes(edges));
    edges.making(
        Bundle.class, () -> new Bundle(List.of(edges.of(Presentation.class)), new byte[20]));
    // A few kinds at a time get further than all at once.
    List<Command.Type> types =
        Stream.concat(
                Stream.of(Command.Type.PRESENT, Command.Type.SETTLE, Command.Type.CLOSE_FACTS),
                Stream.generate(() -> edges.oneOf(List.of(Command.Type.values()))).limit(8))
            .toList();
    var steadyFiles = new MemoryKeyValue();
    var files = new MemoryKeyValue();
    LedgerMachine steady = open(steadyFiles);
    LedgerMachine restarting = open(files);
    edges.making(
        Seen.class,
        () -> random.nextBoolean() ? steady.seen() : new Seen(0, edges.number(), edges.number()));
    byte[] entry = Command.join(List.of(Command.beginEra(random), Command.beginOrders()));
    tried.add(Command.Type.BEGIN_ERA);
    for (int index = 1; index <= COMMANDS; index++) {
      Optional<byte[]> reply = steady.apply(index, entry).getLast();
      assertThat(restarting.apply(index, entry).getLast().isPresent()).isEqualTo(reply.isPresent());
      reply.ifPresent(_ -> taken.add(tried.getLast()));
      if (random.nextInt(10) == 0) {
        restarting.persist().join();
        restarting = open(files);
      }
      Command next = command(types, edges);
      tried.add(next.type());
      entry = Command.join(List.of(next));
    }
    steady.persist().join();
    restarting.persist().join();
    assertThat(SpentDigest.of(files)).isEqualTo(SpentDigest.of(steadyFiles));
    assertThat(restarting.store().orders().head()).isEqualTo(steady.store().orders().head());
  }

  private static Command command(List<Command.Type> types, EdgeValues edges) {
    while (true) {
      try {
        Command.Type type = edges.oneOf(types);
        return new Command(type, bodyOf(type, edges));
      } catch (InvalidException unwritable) {
        // No caller could send it.
      }
    }
  }

  private static byte[] bodyOf(Command.Type type, EdgeValues edges) {
    return switch (type) {
      case PRESENT -> LedgerWire.BUNDLES.encode(edges.listOf(Bundle.class));
      case SETTLE, SETTLE_DESPITE_BAR -> edges.of(Settlements.class).toBytes();
      case BEGIN_CHECK -> LedgerWire.BEGIN_CHECK.encode(edges.of(Check.Begin.class));
      case FINISH_CHECK -> LedgerWire.FINISH_CHECK.encode(edges.of(Check.Finish.class));
      case FOUND -> edges.of(Origin.class).toBytes();
      case BEGIN_ERA, CLOSE_FACTS -> Command.closeFacts(edges.number()).body();
      case SETTLE_AND_RETURN ->
          LedgerWire.SETTLEMENTS_AND_RETURNS.encode(edges.of(Settlements.class));
      case CLOSE_COPIED_FACTS -> Command.closeFacts(edges.number(), edges.number()).body();
      case SLOT_ORDER -> edges.of(SlotOrder.class).toBytes();
      case RETURN_ORDER -> edges.of(ReturnOrder.class).toBytes();
      case INTRODUCE, FORGET_GATEWAYS -> LedgerWire.NAMES.encode(edges.listOf(String.class));
      case ENROL_IF_NEWEST ->
          Command.enrolIfNewest(edges.of(BankRegister.Entry.class), edges.of(Seen.class)).body();
      case ORDERS_COPIED -> Command.ordersCopied(edges.number()).body();
      case BEGIN_LAST_WORDS, NOTE_WITNESSED, NUMBER_RETURNS, ORPHAN_EARMARKS, BEGIN_ORDERS ->
          LedgerWire.DONE.encode(true);
      case JUDGE_MARK -> edges.of(Mark.class).toBytes();
      case RESUME -> edges.of(Resumption.class).toBytes();
      case UNNUMBERED_RETURN ->
          bytesOf(out -> out.put(edges.of(SlotId.class)).bool(edges.number() > 0));
      case LINK -> edges.of(Earmarking.Link.class).toBytes();
      case EARMARK -> bytesOf(out -> out.list(edges.listOf(Earmark.class)));
      case WITHDRAW, PARK, UNPARK, RECALL, TAKE_BACK ->
          LedgerWire.SLOTS.encode(edges.listOf(SlotId.class));
      case SHARE_DESPITE_BAR -> edges.of(HeldAttempt.class).toBytes();
      case EXPLAIN -> edges.of(Grounds.class).toBytes();
      case FOLLOW_MAP, TAKE_MAP -> edges.of(ShardMap.class).toBytes();
      case RETURN -> edges.of(Return.class).toBytes();
      case DEPART -> LedgerWire.DEPARTURES.encode(edges.listOf(Departure.class));
      case SILENT_EXECUTE_LATE, EXECUTE_LATE -> edges.of(LateExecution.class).toBytes();
      case BARE_ENROL, ENROL -> edges.of(BankRegister.Entry.class).toBytes();
      case ROSTER -> edges.of(Roster.class).toBytes();
      case SHARE -> edges.of(Sharing.class).toBytes();
      case SILENT_RETELL, RETELL -> edges.of(Retelling.class).toBytes();
      case DISOWN -> edges.of(Disowning.class).toBytes();
      case RETURNS_READ -> edges.of(ReturnsRead.class).toBytes();
      case DOUBT_RETURNS -> LedgerWire.YES_OR_NO.encode(edges.number() > 0);
      case FREEZES -> edges.of(ShardFreezes.Offer.class).toBytes();
      case RECORD_ACT -> edges.of(Act.class).toBytes();
      case DOUBT_FREEZES -> edges.of(ShardFreezes.Lack.class).toBytes();
      case ENCRYPTED ->
          command(List.of(Command.Type.RETURN, Command.Type.RECORD_ACT), edges)
              .withAmountsHidden(SHARD.cipher())
              .body();
      case STAGE_ORDERS -> edges.of(Keeping.Page.class).toBytes();
      case REPLAY_ORDERS -> edges.of(Replaying.Finding.class).toBytes();
    };
  }

  private static byte[] bytesOf(Wire value) {
    return value.toBytes();
  }

  private static Freezes freezes(EdgeValues edges) {
    Freeze freeze = edges.of(Freeze.class);
    byte[] value = edges.number() > 0 ? freeze.toBytes() : edges.of(byte[].class);
    return new Freezes(
        Settings.of(Freezes.PREFIX + freeze.id(), edges.number(), Bytes.wrap(value)));
  }

  private LedgerMachine open(KeyValue store) {
    return new LedgerMachine(SHARD, store, clock.newLoop(), Runnable::run, _ -> true);
  }
}
