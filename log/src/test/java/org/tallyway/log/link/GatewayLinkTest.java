package org.tallyway.log.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.ledgerapi.FrameAnswer;
import org.tallyway.ledgerapi.RateLender;
import org.tallyway.ledgerapi.RateShare;
import org.tallyway.log.state.SignedBatch;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.testkit.SimulatedClock;

class GatewayLinkTest {
  private static final PaymentReply WRONG_BANK =
      new PaymentReply(new PaymentResult.Refused(PaymentResult.Refusal.WRONG_BANK, "", true));
  private static final PaymentReply BANK_DOWN =
      new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, "", 500));
  private static final PaymentReply OVERLOADED =
      new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.OVERLOADED, "", 500));

  /** A bank's {@code requests_per_second}. */
  private static final int LIMIT = 600;

  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private final SplittableRandom random = new SplittableRandom(3);
  private final List<Fake> gateways = new ArrayList<>();
  private final List<String> heard = new ArrayList<>();
  private long nextSlot;
  private IntFunction<String> hosts = _ -> "gateway";

  private final HttpClient http =
      new HttpClient() {
        @Override
        public void send(Request request, Consumer<HttpResult> done) {
          send(request, () -> true, _ -> {}, done);
        }

        @Override
        public void send(
            Request request,
            BooleanSupplier wanted,
            Consumer<Response> parts,
            Consumer<HttpResult> done) {
          gateways.get(request.server().getPort()).serve(request, parts, done);
        }

        @Override
        public Loop loop() {
          return loop;
        }

        @Override
        public void close() {}
      };

  /** A gateway that takes each request in its turn, and whose bank then takes its time. */
  private final class Fake {
    final URI url = URI.create("http://" + hosts.apply(gateways.size()) + ":" + gateways.size());
    Duration distance = Duration.ofMillis(1);
    Duration claiming = Duration.ofMillis(5);
    Duration atBank = Duration.ofMillis(10);
    Function<String, Optional<PaymentReply>> refusal = _ -> Optional.empty();
    int room = 1000;
    boolean frozen;
    boolean dead;
    boolean crowded;
    int requests;
    int rows;
    private Consumer<FrameAnswer.Writer> addToPart = _ -> {};
    private double turnsOwed;
    private long reckonedAt;

    /**
     * As a real gateway: a row waits up to 2 s for its turn, one that must wait asks for more of
     * the limit, and room is 0.5 s of turns.
     */
    void pace(RateShare share) {
      reckonedAt = loop.nanoTime();
      refusal =
          _ -> {
            Duration wait = untilTurn(share);
            if (wait.isPositive()) {
              share.want(1, loop, () -> {});
            }
            if (wait.toMillis() > 2000) {
              return Optional.of(OVERLOADED);
            }
            atBank = wait;
            share.used(1);
            turnsOwed++;
            return Optional.empty();
          };
      addToPart =
          part -> {
            long inSight = Math.max(0, Duration.ofMillis(500).minus(untilTurn(share)).toNanos());
            part.room("a", (int) Math.ceil(inSight / 1e9 * share.perSecond()));
          };
    }

    private Duration untilTurn(RateShare share) {
      turnsOwed = Math.max(0, turnsOwed - (loop.nanoTime() - reckonedAt) / 1e9 * share.perSecond());
      reckonedAt = loop.nanoTime();
      return Duration.ofNanos((long) (1e9 * turnsOwed / share.perSecond()));
    }

    private Response drain(FrameAnswer.Writer part) {
      addToPart.accept(part);
      return part.drain();
    }

    void serve(Request request, Consumer<Response> parts, Consumer<HttpResult> done) {
      if (dead) {
        after(distance, () -> done.accept(new HttpResult.NotSent("connection refused")));
        return;
      }
      Loop.Timer timeout =
          loop.schedule(request.timeout(), () -> done.accept(new HttpResult.Unknown("too late")));
      Consumer<Response> end =
          response -> {
            timeout.cancel();
            done.accept(new HttpResult.Answered(response));
          };
      if (!request.path().equals(FrameAnswer.PATH)) {
        after(distance, () -> end.accept(Response.json(200, new byte[0])));
        return;
      }
      requests++;
      var first = new FrameAnswer.Writer();
      var last = new FrameAnswer.Writer();
      List<BatchFrame> frames = BatchFrame.parseAll(request.body());
      for (int i = 0; i < frames.size(); i++) {
        for (int at : frames.get(i).toPay().stream().toArray()) {
          int row = FrameAnswer.row(i, at);
          String bank = frames.get(i).body(at).decrypt().bank();
          rows++;
          first.room(bank, room);
          refusal
              .apply(bank)
              .ifPresentOrElse(
                  reply -> first.result(row, reply),
                  () -> {
                    first.taken(row);
                    last.executed(row);
                  });
        }
      }
      if (crowded) {
        first.crowded();
      }
      after(distance.plus(claiming), () -> parts.accept(drain(first)));
      after(distance.plus(claiming).plus(atBank), () -> end.accept(drain(last)));
    }

    private void after(Duration time, Runnable then) {
      loop.schedule(
          time,
          () -> {
            if (!frozen) {
              then.run();
            }
          });
    }
  }

  private GatewayLink linkTo(int count) {
    while (gateways.size() < count) {
      gateways.add(new Fake());
    }
    var service = new Endpoints.Service(gateways.stream().map(its -> its.url).toList(), "token");
    return new GatewayLink(loop, () -> service, new GatewayLink.Clients(http, http));
  }

  private Frame frameOf(List<String> banks) {
    var tree = new MemoryTree();
    List<Leaf> leaves = new ArrayList<>();
    List<KeyedBody> bodies = new ArrayList<>();
    var passbook = new Passbook(Hash.random(random));
    for (String bank : banks) {
      bodies.add(
          passbook.encrypt(
              Decision.of("id", "w", Kind.PAY, 5, "EUR", bank, "A1", "r", null, null)));
      leaves.add(
          new Leaf(nextSlot++, passbook.tag(), 1, bodies.getLast().published().commitment()));
      tree.add(leaves.getLast().hash());
    }
    var header =
        new BatchHeader(
            0, 0, Hash.ZERO, leaves.getFirst().slot(), banks.size(), tree.head().root());
    var signed = new Signed<>(header, SigningKey.generate(random).sign(new byte[1]));
    var all = new BitSet();
    all.set(0, banks.size());
    return new Frame(new SignedBatch(signed, tree, leaves::get), all, bodies::get, banks::get);
  }

  private Frame frameOf(int rows) {
    return frameOf(Collections.nCopies(rows, "a"));
  }

  private void send(GatewayLink link, String name, Frame frame, Priority priority) {
    link.send(
        frame,
        priority,
        Duration.ofHours(1),
        new FrameListener() {
          @Override
          public void taken(BitSet positions) {}

          @Override
          public void executed(BitSet positions) {
            heard.add(name + " executed " + positions);
          }

          @Override
          public void executedAfterAll(BitSet positions) {
            heard.add(name + " executed after all " + positions);
          }

          @Override
          public void spent(BitSet positions) {
            heard.add(name + " spent " + positions);
          }

          @Override
          public void replied(BitSet positions, PaymentReply reply) {
            heard.add(name + " replied " + positions);
          }

          @Override
          public void unanswered(BitSet positions, Silence why, long pauseMillis) {
            heard.add(name + " " + why + " " + positions + " " + pauseMillis);
          }
        });
  }

  /** A cash-out every 20 ms. */
  private void sendFor(GatewayLink link, int millis) {
    for (int i = 0; i < millis / 20; i++) {
      send(link, "later", frameOf(1), Priority.INSTANT);
      run(20);
    }
  }

  private void run(int millis) {
    clock.runFor(Duration.ofMillis(millis));
  }

  private List<Integer> rows() {
    return gateways.stream().map(its -> its.rows).toList();
  }

  @Test
  void smallFramesOfOneTurnShareARequestAndEachHearsOfItsOwnRows() {
    GatewayLink link = linkTo(2);
    Frame whole = frameOf(200);
    for (int at : new int[] {3, 199}) {
      var one = new BitSet();
      one.set(at);
      send(link, "f", new Frame(whole.batch(), one, whole.bodies(), whole.banks()), Priority.BULK);
    }
    run(100);

    assertThat(heard).containsExactly("f executed {3}", "f executed {199}");
    assertThat(gateways).map(its -> its.requests).containsExactly(1, 0);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 3"})
  void framesKeepToOneGatewayUnlessItsBankIsCrowded(boolean crowded, int used) {
    GatewayLink link = linkTo(3);
    for (Fake gateway : gateways) {
      gateway.crowded = crowded;
      gateway.atBank = Duration.ofSeconds(1);
    }
    sendFor(link, 200);
    run(1100);

    assertThat(rows()).filteredOn(rows -> rows > 0).hasSize(used);
    assertThat(heard).hasSize(10).containsOnly("later executed {0}");
  }

  @Test
  void aFrozenGatewayLosesEvenTheRowsAtItsBankWithinHalfASecondAndIsUsedAgainOnceItThaws() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().atBank = Duration.ofSeconds(5);
    send(link, "first", frameOf(2), Priority.INSTANT);
    run(1000);
    assertThat(heard).isEmpty();

    gateways.getFirst().frozen = true;
    sendFor(link, 500);
    assertThat(heard).contains("first UNKNOWN {0, 1} 0");

    gateways.getFirst().frozen = false;
    sendFor(link, 13_000);
    int before = gateways.getLast().rows;
    sendFor(link, 100);
    assertThat(gateways.getLast().rows).isEqualTo(before);
  }

  @Test
  void aLoneFrameLeavesAFrozenGatewayOnlyIfAnotherIsUp() {
    for (int count : new int[] {1, 2}) {
      GatewayLink link = linkTo(count);
      gateways.getFirst().frozen = true;
      send(link, "of " + count, frameOf(1), Priority.INSTANT);
      run(450);
    }

    assertThat(heard).containsExactly("of 2 UNKNOWN {0} 0");
  }

  @Test
  void aFrameThatLeftAFrozenGatewayGoesOnAtAnotherWhichGetsTheNextToo() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().frozen = true;
    Frame frame = frameOf(2);
    send(link, "f", frame, Priority.INSTANT);
    run(450);
    send(link, "again", frame, Priority.INSTANT);
    run(550);
    send(link, "next", frameOf(2), Priority.INSTANT);
    run(1000);

    assertThat(heard)
        .containsExactly("f UNKNOWN {0, 1} 0", "again executed {0, 1}", "next executed {0, 1}");
    assertThat(gateways).map(its -> its.requests).containsExactly(1, 2);
  }

  @Test
  void gatewaysThatAreAllTooBusyToAnswerAProbeKeepTheirFrames() {
    GatewayLink link = linkTo(2);
    gateways.forEach(its -> its.distance = Duration.ofMillis(1500));
    for (int i = 0; i < 50; i++) {
      send(link, "f", frameOf(100), Priority.INSTANT);
      run(20);
    }
    run(2000);

    assertThat(heard).hasSize(50).allMatch(its -> its.contains("executed"));
  }

  @Test
  void aSlowLedgerMovesNothingAndKeepsTheWorkOnSevenGateways() {
    GatewayLink link = linkTo(40);
    gateways.forEach(its -> its.claiming = Duration.ofSeconds(3));
    sendFor(link, 4000);
    run(4000);

    assertThat(heard).hasSize(200).allMatch(its -> its.contains("executed"));
    assertThat(rows()).filteredOn(rows -> rows > 0).hasSize(7);
  }

  @Test
  void ofHundredsOfGatewaysOnThreeSitesOnlyAFewNearOnesGetWork() {
    GatewayLink link = linkTo(300);
    for (int i = 0; i < gateways.size(); i++) {
      gateways.get(i).distance = Duration.ofMillis(i % 3 == 0 ? 1 : 30);
      gateways.get(i).claiming = Duration.ofSeconds(3);
    }
    link.followList();
    run(500);
    sendFor(link, 20_000);

    assertThat(gateways)
        .filteredOn(its -> its.rows > 0)
        .hasSize(8)
        .filteredOn(its -> its.distance.toMillis() == 1)
        .hasSize(7);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
  void aLeaderInAnotherSiteTurnsToGatewaysThatHavePaid(boolean listedBySite, int nextSite) {
    IntUnaryOperator machine = number -> listedBySite ? number / 50 : number % 6;
    hosts = number -> "machine-" + machine.applyAsInt(number);
    IntUnaryOperator site = number -> machine.applyAsInt(number) / 2;
    GatewayLink first = linkFrom(0, site);
    Frame list = frameOf(256);
    for (int i = 0; i < 500; i++) {
      send(first, "file", list, Priority.BULK);
      run(20);
    }
    List<Integer> paidBefore = gateways.stream().map(its -> its.requests).toList();
    gateways.forEach(its -> its.rows = 0);

    GatewayLink next = linkFrom(nextSite, site);
    gateways.forEach(its -> its.frozen = site.applyAsInt(its.url.getPort()) == 0);
    for (int i = 0; i < 20; i++) {
      send(next, "backlog", frameOf(200), Priority.INSTANT);
    }
    run(100);

    assertThat(gateways)
        .filteredOn(its -> its.rows > 100)
        .hasSize(7)
        .allMatch(its -> site.applyAsInt(its.url.getPort()) == nextSite)
        .allMatch(its -> paidBefore.get(its.url.getPort()) > 100);
    assertThat(paidBefore).filteredOn(requests -> requests > 0).hasSize(24);
  }

  /** A link that has measured its distances to 300 gateways from one site. */
  private GatewayLink linkFrom(int own, IntUnaryOperator site) {
    GatewayLink link = linkTo(300);
    for (Fake gateway : gateways) {
      gateway.distance = Duration.ofMillis(site.applyAsInt(gateway.url.getPort()) == own ? 1 : 30);
    }
    link.followList();
    run(500);
    return link;
  }

  @Test
  void withoutAFileOneCashOutInTwoHundredKeepsTheOthersWarm() {
    GatewayLink link = linkTo(4);
    Frame frame = frameOf(10);
    for (int i = 0; i < 2000; i++) {
      send(link, "f", frame, Priority.INSTANT);
      run(5);
    }

    assertThat(rows().subList(1, 4)).allMatch(rows -> rows >= 30 && rows <= 34);
  }

  @Test
  void aReserveThatHasFallenSilentLosesOneLotOfRowsAndGetsNoMore() {
    GatewayLink link = linkTo(2);
    Frame list = frameOf(100);
    for (int i = 0; i < 300; i++) {
      gateways.getLast().frozen = i >= 100;
      send(link, "file", list, Priority.BULK);
      run(50);
    }

    assertThat(gateways.getLast().requests).isBetween(90, 101);
    assertThat(heard).filteredOn(its -> its.contains("UNKNOWN")).hasSize(1);
  }

  @Test
  void anOvertakenGatewayLosesOnlyTheRowsThatItHasNotTaken() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().atBank = Duration.ofSeconds(2);
    send(link, "taken", frameOf(1), Priority.INSTANT);
    run(20);
    gateways.getFirst().claiming = Duration.ofSeconds(3);
    send(link, "stuck", frameOf(1), Priority.INSTANT);
    sendFor(link, 700);
    assertThat(heard).contains("stuck UNKNOWN {0} 0");

    int before = gateways.getFirst().rows;
    sendFor(link, 6000);
    assertThat(heard).contains("taken executed {0}").doesNotContain("stuck executed {0}");
    assertThat(gateways.getFirst().rows).isEqualTo(before);
  }

  @Test
  void anOvertakenGatewayIsTriedAgainLaterAndOneThatTheLedgerHeldUpAtOnce() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().claiming = Duration.ofSeconds(3);
    sendFor(link, 1000);
    gateways.getFirst().claiming = Duration.ofMillis(5);
    sendFor(link, 10_000);

    gateways.getFirst().claiming = Duration.ofMillis(2290);
    gateways.getLast().claiming = Duration.ofSeconds(2);
    heard.clear();
    send(link, "first", frameOf(1), Priority.INSTANT);
    run(260);
    send(link, "second", frameOf(1), Priority.INSTANT);
    run(3000);
    assertThat(heard).containsSubsequence("second executed {0}", "first executed {0}");

    int before = gateways.getFirst().rows;
    sendFor(link, 20);
    assertThat(gateways.getFirst().rows).isEqualTo(before + 1);
  }

  @Test
  void aDistantGatewayGetsWorkOnlyWhileNoNearOneIsUp() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().distance = Duration.ofMillis(40);
    sendFor(link, 2000);
    int before = gateways.getFirst().rows;
    sendFor(link, 1000);
    assertThat(gateways.getFirst().rows).isEqualTo(before);

    gateways.getLast().frozen = true;
    sendFor(link, 500);
    assertThat(gateways.getFirst().rows).isGreaterThan(before);
  }

  @Test
  void workMovesToADistantGatewayIfNoNearOneCanClaim() {
    GatewayLink link = linkTo(10);
    gateways.forEach(its -> its.claiming = Duration.ofSeconds(20));
    gateways.getLast().distance = Duration.ofMillis(40);
    gateways.getLast().claiming = Duration.ofMillis(5);
    sendFor(link, 6000);
    heard.clear();

    sendFor(link, 1000);

    assertThat(heard).filteredOn(its -> its.contains("executed")).hasSizeGreaterThan(45);
  }

  @Test
  void aGatewayThatWasOnlySlowIsStillHeardWhenItHasPaid() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().claiming = Duration.ofSeconds(1);
    send(link, "slow", frameOf(1), Priority.INSTANT);
    sendFor(link, 1200);

    assertThat(heard).containsSubsequence("slow UNKNOWN {0} 0", "slow executed after all {0}");
  }

  @Test
  void soIsOneThatWasLeftForItsSilence() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().atBank = Duration.ofSeconds(1);
    send(link, "slow", frameOf(1), Priority.INSTANT);
    run(20);
    gateways.getFirst().frozen = true;
    run(800);
    gateways.getFirst().frozen = false;
    run(400);

    assertThat(heard).containsExactly("slow UNKNOWN {0} 0", "slow executed after all {0}");
  }

  @Test
  void theLedgersHiccupsSendFewRowsToOtherSitesAndNoneBeyondTheTeam() {
    hosts = number -> "machine-" + number % 9;
    GatewayLink link = linkFrom(0, number -> number % 3);
    Frame frame = frameOf(130);
    for (int tick = 0; tick < 3000; tick++) {
      boolean hiccup = tick % 100 < 30;
      for (Fake gateway : gateways) {
        int millis = hiccup ? 600 : 100;
        gateway.claiming = Duration.ofMillis(gateway.distance.toMillis() > 1 ? 1000 : millis);
      }
      send(link, "f", frame, Priority.INSTANT);
      run(20);
    }

    assertThat(gateways).filteredOn(its -> its.rows > 0).hasSizeLessThanOrEqualTo(24);
    int distant =
        gateways.stream()
            .filter(its -> its.distance.toMillis() > 1)
            .mapToInt(its -> its.rows)
            .sum();
    assertThat(distant).as("of 390,000").isLessThan(7800);
  }

  @Test
  void aGatewayThatKeepsUpAgainAfterAPauseSoonHasItsFullShare() {
    GatewayLink link = linkTo(2);
    gateways.forEach(its -> its.claiming = Duration.ofMillis(100));
    Frame frame = frameOf(100);
    for (int tick = 0; tick < 800; tick++) {
      gateways.getFirst().claiming = Duration.ofMillis(tick >= 100 && tick < 110 ? 600 : 100);
      if (tick == 500) {
        gateways.forEach(its -> its.rows = 0);
      }
      send(link, "f", frame, Priority.INSTANT);
      run(10);
    }

    assertThat(gateways.getFirst().rows).as("of 30,000").isGreaterThan(13_000);
  }

  @Test
  void aGatewayThatIsBackFromACutRestsBeforeItHasCashOutsAgain() {
    GatewayLink link = linkTo(2);
    sendFor(link, 1000);
    run(100);
    gateways.getFirst().dead = true;
    sendFor(link, 10_000);
    gateways.getFirst().dead = false;
    int before = gateways.getFirst().rows;

    sendFor(link, 3900);
    assertThat(gateways.getFirst().rows).isEqualTo(before);

    sendFor(link, 500);
    assertThat(gateways.getFirst().rows).isGreaterThan(before);
  }

  @Test
  void aLostSiteBringsInNoColdGatewayWhileMostOfTheTeamIsLeft() {
    GatewayLink link = linkFrom(1, number -> number % 4);
    gateways.forEach(its -> its.dead = its.url.getPort() % 4 == 0);
    gateways.forEach(its -> its.claiming = Duration.ofMillis(200));
    link.callRoll(0);
    run(100);
    Frame frame = frameOf(130);
    for (int tick = 0; tick < 500; tick++) {
      send(link, "f", frame, Priority.INSTANT);
      run(10);
    }

    assertThat(rows().subList(24, 300)).containsOnly(0);
  }

  @Test
  void aNewLeaderGivesNothingToGatewaysThatMissItsRollCall() {
    GatewayLink link = linkTo(6);
    link.followList();
    run(500);
    gateways.subList(0, 2).forEach(its -> its.frozen = true);

    link.callRoll(0);
    run(30);
    sendFor(link, 1000);
    run(100);

    assertThat(heard).hasSize(50).containsOnly("later executed {0}");
  }

  @Test
  void aSlowLedgerSendsNoCashOutToADistantSiteThatIsLost() {
    GatewayLink link = linkTo(6);
    gateways.subList(1, 6).forEach(its -> its.distance = Duration.ofMillis(30));
    sendFor(link, 2000);
    run(1000);
    gateways.subList(1, 5).forEach(its -> its.frozen = true);
    gateways.forEach(its -> its.claiming = Duration.ofMillis(400));
    heard.clear();

    sendFor(link, 2000);
    run(1000);

    assertThat(heard).hasSize(100).containsOnly("later executed {0}");
    assertThat(gateways.getLast().rows).isPositive();
  }

  @Test
  void aRowIsRefusedAsWrongBankOnlyOnceEveryGatewayHasRefusedIt() {
    GatewayLink link = linkTo(3);
    gateways.forEach(its -> its.refusal = _ -> Optional.of(WRONG_BANK));
    Frame frame = frameOf(1);
    for (int i = 0; i < 3; i++) {
      send(link, "f", frame, Priority.INSTANT);
      run(50);
    }

    assertThat(heard).containsExactly("f NOT_SENT {0} 0", "f NOT_SENT {0} 0", "f replied {0}");
    assertThat(rows()).containsExactly(1, 1, 1);
  }

  /** A pause of 0 would have the backlog keep such a row in hand, in the place of a wage. */
  @Test
  void aRowThatOnlyADeadGatewayCouldTakeIsPutOffAtEachTry() {
    GatewayLink link = linkTo(3);
    gateways.forEach(its -> its.refusal = _ -> Optional.of(WRONG_BANK));
    gateways.getLast().dead = true;
    Frame frame = frameOf(1);
    for (int i = 0; i < 3; i++) {
      send(link, "f", frame, Priority.BULK);
      run(50);
    }
    heard.clear();

    for (int i = 0; i < 2; i++) {
      send(link, "f", frame, Priority.BULK);
      run(500);
    }
    gateways.getLast().dead = false;
    gateways.getLast().refusal = _ -> Optional.empty();
    run(500);
    send(link, "f", frame, Priority.BULK);
    run(50);

    assertThat(heard).containsExactly("f NOT_SENT {0} 500", "f NOT_SENT {0} 500", "f executed {0}");
  }

  @Test
  void aDoubtThatSomeGatewaysCannotEndReachesOneThatCan() {
    GatewayLink link = linkTo(3);
    var inDoubt = new PaymentReply(new PaymentResult.InDoubt(""));
    gateways.subList(0, 2).forEach(its -> its.refusal = _ -> Optional.of(inDoubt));
    Frame frame = frameOf(1);
    for (int i = 0; i < 5 && gateways.getLast().rows == 0; i++) {
      send(link, "f", frame, Priority.BULK);
      run(50);
    }

    assertThat(heard.getLast()).isEqualTo("f executed {0}");
  }

  @Test
  void aFrameIsSplitAmongTheGatewaysThatCanReachItsBanks() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().refusal =
        bank -> Optional.ofNullable(Map.of("b", WRONG_BANK, "c", BANK_DOWN).get(bank));
    send(link, "first", frameOf(List.of("a", "b", "c")), Priority.INSTANT);
    run(50);
    heard.clear();

    send(link, "f", frameOf(List.of("a", "b", "c", "a")), Priority.INSTANT);
    run(50);

    assertThat(heard).containsExactlyInAnyOrder("f executed {0, 3}", "f executed {1, 2}");
  }

  @Test
  void aCashOutHearsThatItsBankIsDownOnlyOnceNoGatewayIsPayingThere() {
    GatewayLink link = linkTo(2);
    gateways.getFirst().refusal = _ -> Optional.of(BANK_DOWN);
    sendFor(link, 10_500);

    assertThat(gateways.getFirst().rows).as("it has been tried again").isGreaterThan(1);
    assertThat(heard).filteredOn(its -> its.contains("replied")).hasSize(1);

    heard.clear();
    gateways.getLast().refusal = _ -> Optional.of(BANK_DOWN);
    send(link, "f", frameOf(1), Priority.INSTANT);
    run(50);
    assertThat(heard).containsExactly("f replied {0}");
  }

  @Test
  void bulkRowsUseUpTheReportedRoomAndAFullBankGetsOnlyProbes() {
    GatewayLink link = linkTo(2);
    var growths = new AtomicInteger();
    link.whenRoomGrows(growths::incrementAndGet);
    gateways.forEach(its -> its.room = 0);
    while (link.room("a") > 0) {
      send(link, "f", frameOf(Math.min(200, link.room("a"))), Priority.BULK);
    }
    assertThat(link.isFull("a")).isFalse();
    run(100);
    assertThat(rows()).containsExactly(512, 512);
    assertThat(link.room("a")).isZero();
    assertThat(link.isFull("a")).isTrue();
    assertThat(link.room("b")).isPositive();

    growths.set(0);
    run(250);
    assertThat(growths).hasPositiveValue();
    assertThat(link.room("a")).isEqualTo(32);
    gateways.forEach(its -> its.room = 300);
    send(link, "probe", frameOf(32), Priority.BULK);
    assertThat(link.room("a")).isZero();
    run(50);
    assertThat(link.room("a")).isEqualTo(300);
  }

  @ParameterizedTest
  @EnumSource(names = {"INSTANT", "BULK"})
  void aFewGatewaysUseMostOfABanksRateLimit(Priority priority) {
    assertThat(paidPerSecondThrough(6, priority))
        .isGreaterThan(LIMIT / 2)
        .isLessThanOrEqualTo(LIMIT);
  }

  @ParameterizedTest
  @EnumSource(names = {"INSTANT", "BULK"})
  void hundredsOfGatewaysUseMostOfABanksRateLimit(Priority priority) {
    assertThat(paidPerSecondThrough(300, priority))
        .isGreaterThan(LIMIT / 2)
        .isLessThanOrEqualTo(LIMIT);
  }

  /** Offers 1,000 rows a second, bulk ones only while the link has room for them. */
  private int paidPerSecondThrough(int count, Priority priority) {
    GatewayLink link = linkTo(count);
    var lender = new RateLender(loop.nanoTime());
    link.followList();
    // Long enough for the link to measure the distance to each, which it does only while in use.
    sendFor(link, 32_000);
    run(100);
    heard.clear();
    for (Fake gateway : gateways) {
      gateway.pace(
          new RateShare(
              loop,
              "a",
              LIMIT,
              () -> count,
              (loan, lent) -> {
                long rate = lender.lend(gateway.url.toString(), loan, loop.nanoTime());
                loop.schedule(Duration.ofMillis(30), () -> lent.accept(Optional.of(rate)));
              }));
    }

    Frame frame = frameOf(1);
    int seconds = 5;
    for (int millis = 0; millis < seconds * 1000; millis++) {
      if (priority == Priority.INSTANT || link.room("a") > 0) {
        send(link, "f", frame, priority);
      }
      run(1);
    }
    return Collections.frequency(heard, "f executed {0}") / seconds;
  }
}
