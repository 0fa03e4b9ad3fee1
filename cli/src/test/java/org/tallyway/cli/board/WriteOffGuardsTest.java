package org.tallyway.cli.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.evidence.Charge;
import org.tallyway.protocol.evidence.CitedFacts;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Stretches;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.merkle.TreeHead;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.testkit.ReceiptPrinter;

/** What keeps a write-off from costing a bond that nobody meant to give up. */
class WriteOffGuardsTest {
  private static final KeySchedule KEYS = KeySchedule.initial(new ReceiptPrinter(1).genesis());
  private static final Response NO_LEADER = Response.json(503, new byte[0]);

  /** Bond 1 was lost for something else, and so has paid for no stretch. */
  private static final Stretches PAID =
      new Stretches(
          List.of(
              new Conviction(
                  new Evidence.MissedDemand(Hash.ZERO),
                  new CitedFacts(0, 0, 1, List.of(), Optional.empty()),
                  new Charge(0, 0, 1),
                  100,
                  null,
                  0)),
          _ -> {
            throw new AssertionError("No range was missed.");
          },
          Timing.DEFAULT);

  private final Queue<Response> answers = new ArrayDeque<>();

  @Test
  void aNewBondWaitsThroughAChangeOfLeaderUntilTheSearchHasEnded() throws InterruptedException {
    answers.addAll(List.of(searching(true), NO_LEADER, searching(false)));
    var said = new StringWriter();

    BondWait.await(List.of(new EndedSearches(List.of(lane()), true)), new PrintWriter(said));

    assertThat(answers).isEmpty();
    assertThat(said.toString()).containsSubsequence("still searching", "has no leader");
  }

  @Test
  void aSilentLaneHoldsUpNoBondUnlessADemandWasMissed() {
    answers.addAll(List.of(NO_LEADER, searching(true)));
    var searches = new EndedSearches(List.of(lane()), false);

    assertThat(searches.obstacle()).isEmpty();
    assertThat(searches.obstacle()).isPresent();
  }

  @Test
  void nothingIsDemandedWithoutAPersonsWord() {
    assertThat(WriteOffCommand.mayMiss(false, status(2, 100, 0), PAID)).isFalse();
    assertThat(WriteOffCommand.mayMiss(false, status(1, 0, 0), PAID)).isFalse();
  }

  @Test
  void aStandingBondIsGivenUpOnlyWhileNoWindowIsOpen() {
    assertThat(WriteOffCommand.mayMiss(true, status(2, 100, 0), PAID)).isTrue();
    assertThatThrownBy(() -> WriteOffCommand.mayMiss(true, status(2, 100, 1), PAID))
        .hasMessageContaining("open windows");
  }

  @Test
  void aBondThatIsGonePaysOnlyIfItWasForfeited() {
    assertThat(WriteOffCommand.mayMiss(true, status(1, 0, 0), PAID)).isTrue();
    assertThat(WriteOffCommand.mayMiss(true, status(2, 0, 0), PAID)).as("withdrawn").isFalse();
  }

  @Test
  void aNewBondWaitsWheneverADemandAgainstTheLostOneMayBeOnItsWay() {
    List<WindowRecord> unpaid =
        List.of(
            new WindowRecord(
                new ReservedWindow(0, 0, Hash.ZERO, KEYS.newest(), 1, 0, 0),
                1,
                Hash.ZERO,
                Hash.ZERO,
                0,
                0));
    for (long bond : List.of(1L, 2L)) {
      assertThat(OwedStretch.obstacle(PAID, unpaid, bond).isPresent())
          .isEqualTo(WriteOffCommand.mayMiss(true, status(bond, 0, 0), PAID));
    }
    assertThat(OwedStretch.obstacle(PAID, unpaid, 1)).isPresent();
    assertThat(OwedStretch.obstacle(PAID, List.of(), 1)).isEmpty();
  }

  private static Status status(long bondNumber, long bond, int openWindows) {
    var window = new ReservedWindow(0, 0, Hash.ZERO, KEYS.newest(), bondNumber, 0, 0);
    var lane =
        new LaneStatus(
            Collections.nCopies(openWindows, window), TreeHead.EMPTY, Hash.ZERO, Hash.ZERO, 0);
    return new Status(
        0,
        Hash.ZERO,
        0,
        0,
        bond > 0 ? Standing.ACTIVE : Standing.SUSPENDED,
        bondNumber,
        bond,
        Hash.ZERO,
        KEYS,
        List.of(lane),
        TreeHead.EMPTY,
        TreeHead.EMPTY,
        0);
  }

  private static Response searching(boolean searching) {
    return Response.json(out -> out.writeBooleanField("searching", searching));
  }

  private LaneWriteOff lane() {
    var http =
        new HttpClient() {
          @Override
          public void send(Request request, Consumer<HttpResult> done) {
            done.accept(new HttpResult.Answered(answers.remove()));
          }

          @Override
          public Loop loop() {
            throw new UnsupportedOperationException();
          }

          @Override
          public void close() {}
        };
    return new LaneWriteOff(0, http, List.of(URI.create("http://127.0.0.1:1")), () -> "");
  }
}
