package org.tallyway.client.board.wire;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.DemandAnswer;
import org.tallyway.client.board.Funds;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.amendment.SignedAmendment;
import org.tallyway.protocol.board.AccountOrder;
import org.tallyway.protocol.board.RecordedTenure;
import org.tallyway.protocol.complaint.ComplaintItem;
import org.tallyway.protocol.complaint.Delivery;
import org.tallyway.protocol.complaint.Parcel;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.counts.CountsPage;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.CountsPledge;
import org.tallyway.protocol.window.TenureBid;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The binary calls behind {@link BoardApi}. */
public final class BoardCalls {
  /** A page of the largest amendments is then under 1 MiB. */
  public static final int AMENDMENTS_PER_PAGE = 16;

  /** Longer than the 250 ms between an idle board's blocks. */
  private static final Duration ONE_BLOCK = Duration.ofMillis(400);

  private static final Duration ONE_WRITE = Duration.ofMillis(800);
  private static final Duration BULK = Duration.ofSeconds(2);
  private static final Duration JUDGEMENT = Duration.ofSeconds(4);
  private static final Duration MEGABYTES = Duration.ofSeconds(20);

  /** A sound node answers this many demands at once. */
  private static final int SHORT_LIST = 16;

  private static final int MAX_NOTE_BYTES = 2048;

  /** A stretch of one of the board's lists. The lane matters only for windows. */
  public record Page(int lane, long from, int max) implements Wire {
    static Page decode(Decoder in) {
      return new Page(Genesis.decodeLane(in), in.number(), in.number(BoardApi.MAX_ITEMS));
    }

    @Override
    public void encode(Encoder out) {
      out.number(lane).number(from).number(max);
    }
  }

  private static final Codec<Integer> LANE =
      new Codec<>((out, lane) -> out.number(lane), Genesis::decodeLane);
  private static final Codec<Page> PAGE = Codec.of(Page::decode);
  private static final Codec<List<Progress>> PROGRESS = listOf(Progress::decode);

  /** The request says whether to include the checkpoints. */
  public static final BoardCall<Boolean, List<String>> STATUS =
      new BoardCall<>(
          "status",
          ONE_BLOCK,
          Codec.FLAG,
          new Codec<String>(Encoder::text, in -> in.text(MAX_NOTE_BYTES)).list(Genesis.MAX_LANES));

  public static final BoardCall<Boolean, Funds> FUNDS =
      new BoardCall<>(
          "funds", ONE_BLOCK, new Codec<>((_, _) -> {}, _ -> true), Codec.of(Funds::decode));

  public static final BoardCall<Page, List<Proven<WindowRecord>>> WINDOWS =
      new BoardCall<>("windows", ONE_BLOCK, PAGE, listOf(WindowRecord::decodeProven));

  public static final BoardCall<Page, List<Proven<Conviction>>> CONVICTIONS =
      new BoardCall<>(
          "convictions", BULK, PAGE, listOf(in -> Proven.decode(in, Conviction::decode)));

  public static final BoardCall<Page, OpenDemands> OPEN_DEMANDS =
      new BoardCall<>("open-demands", ONE_WRITE, PAGE, Codec.of(OpenDemands::decode));

  public static final BoardCall<Page, List<Proven<Enacted>>> AMENDMENTS =
      new BoardCall<>(
          "amendments", ONE_BLOCK, PAGE, listOf(in -> Proven.decode(in, Enacted::decode)));

  public static final BoardCall<SignedAmendment, Progress> AMEND =
      new BoardCall<>(
          "amend", JUDGEMENT, Codec.of(SignedAmendment::decode), Codec.of(Progress::decode));

  public static final BoardCall<WindowWrite, List<Progress>> WRITE =
      new BoardCall<>("write", ONE_WRITE, Codec.of(WindowWrite::decode), PROGRESS);

  public static final BoardCall<Signed<TenureBid>, Progress> TENURE =
      new BoardCall<>(
          "tenure",
          ONE_WRITE,
          Codec.of(in -> Signed.decode(in, TenureBid::decode)),
          Codec.of(Progress::decode));

  /** The request is a lane. A node answers at once, with no bytes, even with no certificate. */
  public static final BoardCall<Integer, Boolean> READY =
      new BoardCall<>("ready", ONE_BLOCK, LANE, Codec.FLAG);

  /** The request is a lane. Below the fourth level, the reply is empty. */
  public static final BoardCall<Integer, Optional<RecordedTenure.Proof>> TENURE_PROOF =
      new BoardCall<>(
          "tenure-proof",
          ONE_BLOCK,
          LANE,
          new Codec<>(Encoder::optional, in -> in.optional(RecordedTenure.Proof::decode)));

  public static final BoardCall<Signed<CountsPledge>, Progress> PLEDGE =
      new BoardCall<>(
          "pledge",
          ONE_WRITE,
          Codec.of(in -> Signed.decode(in, CountsPledge::decode)),
          Codec.of(Progress::decode));

  public static final BoardCall<Signed<AccountOrder>, Progress> ORDER =
      new BoardCall<>(
          "order",
          JUDGEMENT,
          Codec.of(in -> Signed.decode(in, AccountOrder::decode)),
          Codec.of(Progress::decode));

  public static final BoardCall<List<Filing>, List<Progress>> DEMAND =
      new BoardCall<>("demand", BULK, listOf(Filing::decode), PROGRESS);

  public static final BoardCall<List<DemandAnswer>, List<Progress>> ANSWER =
      new BoardCall<>("answer", BULK, listOf(DemandAnswer::decode), PROGRESS);

  public static final BoardCall<List<Report>, List<Progress>> REPORT =
      new BoardCall<>("report", JUDGEMENT, listOf(Report::decode), PROGRESS);

  /** The request is a lane. */
  public static final BoardCall<Integer, ReachReport> REACH =
      new BoardCall<>("reach", ONE_BLOCK, LANE, Codec.of(ReachReport::decode));

  public static final BoardCall<ComplaintItem, Progress> COMPLAIN =
      new BoardCall<>(
          "complain", ONE_WRITE, Codec.of(ComplaintItem::decode), Codec.of(Progress::decode));

  public static final BoardCall<Delivery, Delivery.Reply> DELIVER =
      new BoardCall<>(
          "deliver", MEGABYTES, Codec.of(Delivery::decode), Codec.of(Delivery.Reply::decode));

  /** The reply is the parcel with that slot, if the node holds it. */
  public static final BoardCall<Reference, Optional<Parcel>> PARCEL =
      new BoardCall<>(
          "parcel",
          MEGABYTES,
          new Codec<>(
              (out, asked) -> out.number(asked.lane()).number(asked.slot()),
              in -> new Reference(Genesis.decodeLane(in), in.number())),
          new Codec<>(Encoder::optional, in -> in.optional(Parcel::decode)));

  /** The reply is that page of a complaint's counts, if the node holds it. */
  public static final BoardCall<CountsPage.Name, Optional<CountsPage>> COUNTS =
      new BoardCall<>(
          "counts",
          MEGABYTES,
          Codec.of(CountsPage.Name::decode),
          new Codec<>(Encoder::optional, in -> in.optional(CountsPage::decode)));

  private BoardCalls() {}

  /**
   * How long this request waits for one node before it also goes to the next. A sender of demands
   * has one call out at a time, so a long wait for a dead node would hold them all up.
   */
  public static Duration patienceFor(BoardCall<?, ?> call, Object request) {
    return call.equals(DEMAND) && request instanceof List<?> list && list.size() <= SHORT_LIST
        ? ONE_BLOCK
        : call.patience();
  }

  private static <T extends Wire> Codec<List<T>> listOf(Function<Decoder, T> read) {
    return Codec.of(read).list(BoardApi.MAX_ITEMS);
  }
}
