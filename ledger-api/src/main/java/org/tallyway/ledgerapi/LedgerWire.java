package org.tallyway.ledgerapi;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.SlotState;
import org.tallyway.spend.SlotState.Barred;
import org.tallyway.spend.SlotState.Conflict;
import org.tallyway.spend.SlotState.Granted;
import org.tallyway.spend.SlotState.Held;
import org.tallyway.spend.SlotState.NeedsProof;
import org.tallyway.spend.SlotState.Open;
import org.tallyway.spend.SlotState.Settled;

/** The bytes of every ledger request and reply. Each starts with the format's version. */
public final class LedgerWire {
  /** The longest list in any message. */
  public static final int MAX_ITEMS = 1 << 16;

  /** Writes and reads one kind of message. */
  public record Format<T>(BiConsumer<T, Encoder> writer, Function<Decoder, T> reader) {
    public byte[] encode(T message) {
      var out = new Encoder().u8(Wire.VERSION);
      writer.accept(message, out);
      return out.toArray();
    }

    /** Reads a whole message, or throws an {@link InvalidException}. */
    public T decode(byte[] bytes) {
      return Decoder.parse(bytes, reader);
    }

    Format<List<T>> list() {
      return new Format<>(
          (items, out) -> out.list(items, (to, item) -> writer.accept(item, to)),
          in -> in.list(MAX_ITEMS, reader));
    }
  }

  public static final Format<SlotId> SLOT = new Format<>(SlotId::encode, SlotId::decode);
  public static final Format<List<SlotId>> SLOTS = SLOT.list();

  /** The same for slots that mostly follow each other. No stored command has it. */
  public static final Format<List<SlotId>> SLOTS_IN_RUNS =
      new Format<>(LedgerWire::writeRuns, LedgerWire::readRuns);

  public static final Format<List<Rival>> RIVALS =
      new Format<Rival>((rival, out) -> out.choice(rival), in -> in.choice(Rival.values())).list();

  public static final Format<SlotState> STATE =
      new Format<>(LedgerWire::writeState, LedgerWire::readState);
  public static final Format<List<SlotState>> STATES = STATE.list();
  public static final Format<List<Bundle>> BUNDLES =
      new Format<Bundle>(Bundle::encode, Bundle::decode).list();
  public static final Format<Settlements> SETTLEMENTS =
      new Format<>(Settlements::encode, Settlements::decode);
  public static final Format<Settlements> SETTLEMENTS_AND_RETURNS =
      new Format<>(Settlements::encodeWithReturns, Settlements::decodeWithReturns);
  public static final Format<DoubtQuery> DOUBT_QUERY =
      new Format<>(DoubtQuery::encode, DoubtQuery::decode);
  public static final Format<List<OpenClaim>> DOUBTS =
      new Format<OpenClaim>(OpenClaim::encode, OpenClaim::decode).list();
  public static final Format<HandOvers.Query> HAND_OVER_QUERY =
      new Format<>(HandOvers.Query::encode, HandOvers.Query::decode);
  public static final Format<HandOvers> HAND_OVERS =
      new Format<>(HandOvers::encode, HandOvers::decode);
  public static final Format<List<OutcomeQuery>> OUTCOME_QUERIES =
      new Format<>(
          (queries, out) -> out.list(queries),
          in -> in.list(OutcomeQuery.MAX_IN_CALL, OutcomeQuery::decode));
  public static final Format<PaymentReport> REPORT =
      new Format<>(PaymentReport::encode, PaymentReport::decode);
  public static final Format<List<PaymentReport>> REPORTS = REPORT.list();

  public static final Format<ChangeQuery> CHANGE_QUERY =
      new Format<>(ChangeQuery::encode, ChangeQuery::decode);
  public static final Format<ReturnChanges.Change> CHANGE =
      new Format<>(ReturnChanges.Change::encode, ReturnChanges.Change::decode);
  public static final Format<ReturnList<ReturnChanges.Change>> CHANGES =
      ReturnList.format(CHANGE.list());
  public static final Format<ReturnList<SlotId>> RETURNS = ReturnList.format(SLOTS);
  public static final Format<HeldAttempt> ATTEMPT =
      new Format<>(HeldAttempt::encode, HeldAttempt::decode);
  public static final Format<List<HeldAttempt>> ATTEMPTS = ATTEMPT.list();
  public static final Format<Disowning> DISOWNING =
      new Format<>(Disowning::encode, Disowning::decode);
  public static final Format<List<Departure>> DEPARTURES =
      new Format<>(Departure::encode, Departure::decode).list();
  public static final Format<List<String>> FILES =
      new Format<String>((file, out) -> out.text(file), in -> in.text(Departure.MAX_FILE_BYTES))
          .list();
  public static final Format<LateExecution> LATE_EXECUTION =
      new Format<>(LateExecution::encode, LateExecution::decode);
  public static final Format<Retelling> RETELLING =
      new Format<>(Retelling::encode, Retelling::decode);
  public static final Format<Long> NUMBER =
      new Format<>((number, out) -> out.number(number), Decoder::number);
  public static final Format<PlaceLoan> PLACE_LOAN =
      new Format<>(PlaceLoan::encode, PlaceLoan::decode);
  public static final Format<RateLoan> RATE_LOAN = new Format<>(RateLoan::encode, RateLoan::decode);
  public static final Format<Boolean> LENT =
      new Format<>((lent, out) -> out.bool(lent), Decoder::bool);
  public static final Format<List<Enrolment>> ENROLMENTS =
      new Format<>(Enrolment::encode, Enrolment::decode).list();
  public static final Format<List<Enrolment.Answer>> ENROLMENT_ANSWERS =
      new Format<>(Enrolment.Answer::encode, Enrolment.Answer::decode).list();
  public static final Format<Boolean> YES_OR_NO =
      new Format<>((yes, out) -> out.bool(yes), Decoder::bool);
  public static final Format<Grounds> GROUNDS = new Format<>(Grounds::encode, Grounds::decode);
  public static final Format<Return> RETURN = new Format<>(Return::encode, Return::decode);
  public static final Format<List<PublicPart>> RECEIPTS =
      new Format<PublicPart>(PublicPart::encode, PublicPart::decode).list();
  public static final Format<List<String>> NAMES =
      new Format<String>((node, out) -> out.text(node), in -> in.text(in.remaining())).list();
  public static final Format<List<PublicKey>> PINS =
      new Format<PublicKey>(PublicKey::encode, PublicKey::decode).list();
  public static final Format<ClaimPage> CLAIM_PAGE =
      new Format<>(LedgerWire::writePage, LedgerWire::readPage);

  public static final Format<Check.Begin> BEGIN_CHECK =
      new Format<>(
          (begin, out) -> out.number(begin.lane()).number(begin.windows()),
          in -> new Check.Begin(Genesis.decodeLane(in), Windows.decodeWindow(in)));

  public static final Format<Check.Finish> FINISH_CHECK =
      new Format<>(
          (finish, out) ->
              out.number(finish.lane())
                  .number(finish.endRun())
                  .list(finish.contradicted(), Encoder::number),
          in ->
              new Check.Finish(
                  Genesis.decodeLane(in), in.number(), in.list(MAX_ITEMS, Decoder::number)));

  /** The reply to a call that returns nothing. */
  public static final Format<Boolean> DONE = new Format<>((_, _) -> {}, _ -> true);

  private enum StateTag {
    GRANTED,
    OPEN,
    HELD,
    SETTLED,
    NEEDS_PROOF,
    BARRED,
    CONFLICT,
    AT_BANK,
    FORGOTTEN,
    UNWITNESSED,
    BEHIND_ORPHAN,
    PARKED,
    FROZEN
  }

  private LedgerWire() {}

  private static void writeRuns(List<SlotId> slots, Encoder out) {
    out.number(slots.size());
    for (int from = 0, to; from < slots.size(); from = to) {
      SlotId first = slots.get(from);
      to = from + 1;
      while (to < slots.size() && slots.get(to).follows(slots.get(to - 1))) {
        to++;
      }
      out.put(first).number(to - from - 1L);
    }
  }

  private static List<SlotId> readRuns(Decoder in) {
    int count = in.number(MAX_ITEMS);
    List<SlotId> slots = new ArrayList<>();
    while (slots.size() < count) {
      slots.add(SlotId.decode(in));
      for (int more = in.number(count - slots.size()); more > 0; more--) {
        slots.add(slots.getLast().next());
      }
    }
    return slots;
  }

  private static void writeState(SlotState state, Encoder out) {
    switch (state) {
      case Granted _ -> out.choice(StateTag.GRANTED);
      case Open _ -> out.choice(StateTag.OPEN);
      case Held(OpenClaim claim) -> out.choice(StateTag.HELD).put(claim);
      case SlotState.AtBank(OpenClaim claim) -> out.choice(StateTag.AT_BANK).put(claim);
      case SlotState.Forgotten _ -> out.choice(StateTag.FORGOTTEN);
      case SlotState.Unwitnessed _ -> out.choice(StateTag.UNWITNESSED);
      case SlotState.BehindOrphan _ -> out.choice(StateTag.BEHIND_ORPHAN);
      case SlotState.Frozen _ -> out.choice(StateTag.FROZEN);
      case SlotState.Parked _ -> out.choice(StateTag.PARKED);
      case Settled(Fate fate) -> out.choice(StateTag.SETTLED).choice(fate);
      case NeedsProof _ -> out.choice(StateTag.NEEDS_PROOF);
      case Barred _ -> out.choice(StateTag.BARRED);
      case Conflict(Optional<PublicPart> rival) -> out.choice(StateTag.CONFLICT).optional(rival);
    }
  }

  private static SlotState readState(Decoder in) {
    return switch (in.choice(StateTag.values())) {
      case GRANTED -> new Granted();
      case OPEN -> new Open();
      case HELD -> new Held(OpenClaim.decode(in));
      case AT_BANK -> new SlotState.AtBank(OpenClaim.decode(in));
      case FORGOTTEN -> new SlotState.Forgotten();
      case UNWITNESSED -> new SlotState.Unwitnessed();
      case BEHIND_ORPHAN -> new SlotState.BehindOrphan();
      case FROZEN -> new SlotState.Frozen();
      case PARKED -> new SlotState.Parked();
      case SETTLED -> new Settled(in.choice(Fate.values()));
      case NEEDS_PROOF -> new NeedsProof();
      case BARRED -> new Barred();
      case CONFLICT -> new Conflict(in.optional(PublicPart::decode));
    };
  }

  private static void writePage(ClaimPage page, Encoder out) {
    out.number(page.endRun()).list(page.leaves());
    for (long slot : page.slots()) {
      out.number(slot);
    }
  }

  private static ClaimPage readPage(Decoder in) {
    long endRun = in.number();
    List<Hash> leaves = in.list(MAX_ITEMS, Hash::decode);
    long[] slots = new long[leaves.size()];
    Arrays.setAll(slots, _ -> in.number());
    return new ClaimPage(endRun, slots, leaves);
  }
}
