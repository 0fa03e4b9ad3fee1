package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.dispatch.Payable;
import org.tallyway.log.dispatch.Waiter;
import org.tallyway.log.link.Delivered;
import org.tallyway.log.link.Gate;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.OutcomeRule;

/**
 * One call's rows among the open payouts. The caller waits for a time of its choosing, and the
 * payouts go on after that. One thread fills it, and the dispatcher's loop has it from {@link
 * #start} on. Results are made on the call's loop.
 */
final class Waiting implements Waiter {
  private static final Delivered ON_ITS_WAY = new Delivered(PaymentOutcome.AT_BANK);

  /**
   * It keeps no more of its decision than its answer needs. {@code heard} is what the ledger has
   * just said of a repeat.
   */
  private static final class Row {
    final int place;
    final LeafBatch batch;
    final int position;
    final KeyedBody body;
    final String id;
    final boolean follows;
    final PayoutResult.@Nullable Logged heard;
    @Nullable Delivered news;
    boolean ended;

    Row(int place, Payable payable, PayoutResult.@Nullable Logged heard) {
      this.place = place;
      batch = payable.batch();
      position = payable.position();
      body = payable.body();
      id = payable.decision().id();
      follows = payable.decision().follows();
      this.heard = heard;
    }

    PaymentOutcome before() {
      return heard == null ? PaymentOutcome.NOT_SENT : heard.outcome();
    }

    PaymentOutcome soFar() {
      return news == null ? before() : news.outcome();
    }

    void learn(Delivered next) {
      // A gateway that is silent or in doubt does not show that a payout has not ended.
      boolean mayHaveEnded =
          soFar() == PaymentOutcome.UNKNOWN && next.outcome() == PaymentOutcome.IN_DOUBT;
      if (!mayHaveEnded && (next.isTaken() || before() == PaymentOutcome.NOT_SENT)) {
        news = next;
      }
    }
  }

  private final Loop loop;
  private final boolean wantsReceipts;
  private final long deadline;
  private final Replies replies;
  private final Operator operator;
  private final Gate gate;
  private final long began;

  /** A row that is told is let go, so that one slow bank keeps no neighbour in memory. */
  private final @Nullable Row[] rows;

  private final int[] places;
  private final BitSet taken = new BitSet();
  private BitSet givenBack = new BitSet(0);
  private Consumer<BitSet> giveBack = _ -> {};
  private List<Payable> leaving;
  private List<Row> toTell = new ArrayList<>();
  private Loop.Timer timer = () -> {};
  private boolean joining;
  private int size;
  private int untold;
  private int untaken;

  Waiting(Call call, Replies replies, Operator operator, Gate gate, long began, int most) {
    loop = call.loop();
    wantsReceipts = call.wantsReceipts();
    deadline = call.deadline();
    this.replies = replies;
    this.operator = operator;
    this.gate = gate;
    this.began = began;
    rows = new Row[most];
    places = new int[most];
    leaving = new ArrayList<>(most);
  }

  void add(int place, Payable payable) {
    add(place, payable, null);
  }

  void add(int place, Payable payable, PayoutResult.@Nullable Logged heard) {
    places[size] = place;
    rows[size++] = new Row(place, payable, heard);
    leaving.add(payable);
    untold++;
    untaken++;
  }

  int size() {
    return size;
  }

  /** When its rows came in at the door. */
  long began() {
    return began;
  }

  /** Ask before {@link #start}. */
  List<Payable> payables() {
    return leaving;
  }

  /** Call it just before the rows leave. */
  void start(Loop dispatchLoop) {
    leaving = List.of();
    long leftNanos = deadline - loop.nanoTime();
    if (leftNanos <= 0) {
      tellAll();
    } else if (untold > 0) {
      for (Row row : rows) {
        if (row != null && row.news == null && row.before() == PaymentOutcome.NOT_SENT) {
          row.news = ON_ITS_WAY;
        }
      }
      timer = dispatchLoop.schedule(Duration.ofNanos(leftNanos), this::tellAll);
    }
  }

  /**
   * In place of {@link #start}, for repeats that join their first tries. {@code rest} is given
   * those that are not open, and later those that have no final outcome in time.
   */
  void startJoining(Loop dispatchLoop, Duration time, Consumer<BitSet> rest) {
    leaving = List.of();
    joining = true;
    giveBack = rest;
    timer =
        dispatchLoop.schedule(
            time,
            () -> {
              IntStream.range(0, size).forEach(this::takeBack);
              caughtUp();
            });
  }

  @Override
  public void taken(int index) {
    taken.set(index);
    untaken--;
  }

  @Override
  public void delayed(int index, PaymentOutcome soFar) {
    Row row = rows[index];
    // A try that did nothing undoes no doubt, and one that is under way does not stand for the
    // ledger's word.
    if (row != null
        && row.soFar() != PaymentOutcome.IN_DOUBT
        && row.soFar() != PaymentOutcome.UNKNOWN) {
      row.learn(new Delivered(soFar));
    }
  }

  @Override
  public void ended(int index, Delivered delivered) {
    Row row = rows[index];
    if (joining && !OutcomeRule.hasEnded(delivered.outcome()) && delivered.refusal().isEmpty()) {
      // Somebody else may have paid or cancelled it since its last try.
      takeBack(index);
    } else if (row != null) {
      row.learn(delivered);
      row.ended = true;
      toTell.add(row);
      forget(index);
    }
  }

  @Override
  public void notOpen(int index) {
    untaken--;
    takeBack(index);
  }

  private void takeBack(int index) {
    if (rows[index] != null) {
      givenBack.set(index);
      forget(index);
    }
  }

  private void forget(int index) {
    rows[index] = null;
    if (--untold == 0) {
      timer.cancel();
    }
  }

  private void tellAll() {
    Arrays.stream(rows).filter(Objects::nonNull).forEach(toTell::add);
    Arrays.fill(rows, null);
    caughtUp();
  }

  @Override
  public void caughtUp() {
    if (!givenBack.isEmpty()) {
      giveBack.accept(givenBack);
      givenBack = new BitSet(0);
    }
    BitSet left = untaken == 0 ? (BitSet) taken.clone() : new BitSet(0);
    if (toTell.isEmpty() && left.isEmpty()) {
      return;
    }
    taken.andNot(left);
    List<Row> due = toTell;
    toTell = new ArrayList<>();
    loop.dispatch(
        () -> {
          due.forEach(row -> replies.tell(row.place, new Answer.Standing(resultOf(row))));
          for (int i = left.nextSetBit(0); i >= 0; i = left.nextSetBit(i + 1)) {
            replies.leave(places[i]);
          }
        });
  }

  private PayoutResult.Logged resultOf(Row row) {
    PayoutResult.Logged result = row.heard == null ? unsent(row) : row.heard;
    if (row.news != null) {
      // One that is parked is pending, until it is cancelled or listed.
      result =
          result.with(
              row.news.outcome(),
              row.news.remarks(),
              row.news.isParked() ? Optional.empty() : row.news.refusal());
    }
    // It reads as on its way, but perhaps no gateway has had it, and its ref may yet fail.
    boolean unjudged = !row.ended && row.follows;
    boolean stopped =
        !OutcomeRule.hasEnded(result.outcome())
            && gate.covers(() -> Optional.of(row.body.decrypt()));
    return unjudged || stopped ? result.withoutPrivatePart() : result;
  }

  private PayoutResult.Logged unsent(Row row) {
    var issued =
        wantsReceipts
            ? (DecisionResult.Issued)
                Receipts.of(row.id, row.batch, row.position, row.body, operator)
            : Receipts.at(row.id, row.batch, row.position, "");
    return Answer.Standing.of(operator.genesis(), issued, PaymentOutcome.NOT_SENT).payout();
  }
}
