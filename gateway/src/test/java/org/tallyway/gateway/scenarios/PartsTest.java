package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.gateway.GatewayRoutes;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.NewsToLedger;
import org.tallyway.gateway.bank.RecentRejections;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.doubt.AmountCheck;
import org.tallyway.gateway.doubt.CheckedParts;
import org.tallyway.gateway.doubt.LogKeys;
import org.tallyway.gateway.pay.World;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.testkit.SimulatedHttp;

/** Recording that a part of a payment of 100 came back. */
class PartsTest {
  private static final Return.Listing LISTING = new Return.Listing("", false, 0);
  private static final List<String> LOG = List.of("log-0", "log-1");

  private final PaymentSide side = new PaymentSide(1);
  private final SimulatedHttp http = new SimulatedHttp(side.network);
  private final Map<String, List<Hash>> keys = new HashMap<>();
  private final Receipt receipt = side.issue(Kind.PAY, "bank-0");
  private final SlotId slot = SlotId.of(receipt.publicPart());
  private final LogKeys logKeys;

  PartsTest() {
    for (String node : LOG) {
      http.listen(node, side.outside)
          .taking("lane", "slot")
          .get(
              LockedKeys.PATH,
              Routes.Access.GATEWAY,
              call ->
                  call.respond(
                      Response.json(
                          new LockedKeys(keys.getOrDefault(node, List.of()))::writeFields)));
    }
    logKeys =
        new LogKeys(
            http.client("gateway", side.loopOf(0)),
            _ -> LOG.stream().map(node -> URI.create("http://" + node)).toList(),
            () -> "");
    new GatewayRoutes(Map.of(side.loopOf(0), side.gateway(0)), List.of(), logKeys, new Metrics())
        .addTo(http.listen("routes", side.loopOf(0)));
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
    side.runFor(Duration.ofSeconds(1));
  }

  @Test
  void aPartOfAnotherAmountIsRefusedThoughOneLogNodeLags() {
    lockWith(side.stage.bankKey);
    side.sealAndAudit();

    assertThat(Problem.from(part(slot, 5, 5)).detail()).contains("was of 100");
    assertThat(part(slot, 200, 300).status()).isEqualTo(400);
    assertThat(report(part(slot, 4, 100))).isEqualTo(PaymentReport.of(PaymentOutcome.PAID, 4, ""));
  }

  @Test
  void aPartWaitsForItsPaymentsSeal() {
    lockWith(side.stage.bankKey);
    assertThat(part(slot, 5, 5).status()).isEqualTo(503);

    side.outside.schedule(Duration.ofSeconds(2), side.stage::seal);
    assertThat(report(part(slot, 4, 100)).returnedMinor()).isEqualTo(4);
  }

  @Test
  void aGatewayWithoutTheBanksKeyRecordsNoPart() {
    lockWith(new BankKey(Hash.ZERO));
    side.sealAndAudit();

    assertThat(part(slot, 5, 5).status()).isEqualTo(503);
  }

  @Test
  void onlyAllLogNodesCanSayThatADecisionHasNoKey() {
    side.sealAndAudit();
    assertThat(report(part(slot, 4, 100)).returnedMinor()).isEqualTo(4);

    http.close(LOG.getLast());
    assertThat(part(slot, 5, 100).status()).isEqualTo(503);
  }

  @Test
  void aSlotThatWasNotPaidNeedsNoAmount() {
    assertThat(report(part(slot.next(), 5, 5)).outcome()).isEqualTo(PaymentOutcome.NOT_SENT);
  }

  @Test
  void aBanksPartOfAnotherAmountIsNamedUntilTheRightOneIsRecorded() {
    lockWith(side.stage.bankKey);
    side.sealAndAudit();
    CheckedParts news = news();
    String reference = item(0).reference();
    List<Long> heard = new ArrayList<>();
    LongConsumer tellOfHalf =
        paidMinor -> {
          var part = new Return.Part(Return.Source.BANK, "total", 50, paidMinor);
          news.returned(reference, part, "", () -> heard.add(paidMinor));
          side.runFor(Duration.ofSeconds(2));
        };

    tellOfHalf.accept(50);
    assertThat(heard).isEmpty();
    assertThat(news.concerns()).singleElement().asString().contains(reference);

    tellOfHalf.accept(100);
    tellOfHalf.accept(50);
    assertThat(heard).containsExactly(100L, 50L);
    assertThat(news.concerns()).isEmpty();
    assertThat(report(part(slot, 1, 100))).isEqualTo(PaymentReport.of(PaymentOutcome.PAID, 50, ""));

    Runnable tellOfOddOne =
        () -> {
          news.unclearReturn(
              new BankNews.Item(reference, 0), Long.MAX_VALUE, "It is odd.", () -> {});
          side.runFor(Duration.ofSeconds(2));
        };
    tellOfOddOne.run();
    assertThat(news.concerns()).singleElement().asString().contains(reference, "It is odd.");
    news.returned(reference, () -> {});
    side.runFor(Duration.ofSeconds(1));
    tellOfOddOne.run();
    assertThat(news.concerns()).isEmpty();
  }

  @Test
  void aSecondHalfThatIsListedJustAsTheFirstIsNamedToo() {
    lockWith(side.stage.bankKey);
    side.sealAndAudit();
    assertThat(report(part(slot, 50, 100)).returnedMinor()).isEqualTo(50);
    CheckedParts news = news();
    for (int earlier = 0; earlier < 2; earlier++) {
      news.listed(
          item(earlier),
          new Return.Part(Return.Source.BANK, "total", 50, 50),
          "",
          LISTING,
          () -> {});
      side.runFor(Duration.ofSeconds(2));
      assertThat(news.concerns()).hasSize(earlier);
    }
  }

  @Test
  void runningTotalsThatWereRecordedAreNotNamedAgainAfterARestart() {
    lockWith(side.stage.bankKey);
    side.sealAndAudit();
    assertThat(report(part(slot, 50, 100)).returnedMinor()).isEqualTo(50);
    CheckedParts news = news();
    long[] totals = {30, 50, 60};
    for (int earlier = 0; earlier < totals.length; earlier++) {
      news.listed(
          item(earlier),
          new Return.Part(Return.Source.BANK, "total", totals[earlier], 99),
          "",
          LISTING,
          () -> {});
      side.runFor(Duration.ofSeconds(2));
      assertThat(news.concerns()).hasSize(totals[earlier] > 50 ? 1 : 0);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {40, Long.MAX_VALUE})
  void recordingOneUnclearHalfLeavesTheOtherNamed(long listedMinor) {
    lockWith(side.stage.bankKey);
    side.sealAndAudit();
    CheckedParts news = news();
    var unheard = new ArrayList<>(List.of(item(0), item(1)));
    Runnable tellTwice =
        () -> {
          for (int round = 0; round < 2; round++) {
            for (BankNews.Item item : List.copyOf(unheard)) {
              news.unclearReturn(item, listedMinor, "It is odd.", () -> unheard.remove(item));
            }
            side.runFor(Duration.ofSeconds(2));
          }
        };
    tellTwice.run();
    assertThat(report(part(slot, 40, 100)).returnedMinor()).isEqualTo(40);
    tellTwice.run();
    assertThat(news.concerns()).singleElement().asString().contains("lists 1 of");

    assertThat(report(part(slot, 70, 100)).returnedMinor()).isEqualTo(70);
    tellTwice.run();
    assertThat(news.concerns()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 25})
  void aThirdPartAfterTwoRisingOnesIsNamedEvenAfterARestart(long third) {
    lockWith(side.stage.bankKey);
    side.sealAndAudit();
    assertThat(report(part(slot, 30, 100)).returnedMinor()).isEqualTo(30);
    CheckedParts news = news();
    long[] parts = {10, 20, third};
    for (int earlier = 0; earlier < parts.length; earlier++) {
      news.unclearReturn(item(earlier), parts[earlier], "It is odd.", () -> {});
      side.runFor(Duration.ofSeconds(2));
      assertThat(news.concerns()).hasSize(earlier == 2 ? 1 : 0);
    }
  }

  @Test
  void aBanksSoundPartDismissesNoUnclearReturn() {
    lockWith(side.stage.bankKey);
    side.sealAndAudit();
    CheckedParts news = news();
    news.unclearReturn(item(0), Long.MAX_VALUE, "It is odd.", () -> {});
    side.runFor(Duration.ofSeconds(2));
    news.listed(
        item(1), new Return.Part(Return.Source.BANK, "total", 5, 100), "", LISTING, () -> {});
    side.runFor(Duration.ofSeconds(2));
    news.unclearReturn(item(0), Long.MAX_VALUE, "It is odd.", () -> {});
    side.runFor(Duration.ofSeconds(2));

    assertThat(news.concerns()).hasSize(1);
  }

  @Test
  void aReturnWithNoReferenceHidesNoOther() {
    CheckedParts news = news();
    news.unclearReturn(new BankNews.Item("", 0), 1, "It is nameless.", () -> {});
    news.unclearReturn(item(0), 1, "It is odd.", () -> {});
    side.runFor(Duration.ofSeconds(2));

    assertThat(news.concerns())
        .singleElement()
        .asString()
        .contains(item(0).reference(), "It is nameless.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"whole", "part", "unclear"})
  void aReturnThatIsListedUnderItsKeyIsNamedUntilAPersonRecordsIt(String kind) {
    CheckedParts news = news();
    String reference = item(0).reference();
    var listed = new BankNews.Item(Provider.keyOf(new Attempt(reference, 0xabc)), 0);
    List<String> heard = new ArrayList<>();
    Runnable hear = () -> heard.add(kind);
    Runnable tell =
        () -> {
          switch (kind) {
            case "whole" -> news.returned(listed.reference(), hear);
            case "part" ->
                news.listed(
                    listed,
                    new Return.Part(Return.Source.BANK, "total", 5, 100),
                    "",
                    LISTING,
                    hear);
            default -> news.unclearReturn(listed, 5, "It is odd.", hear);
          }
          side.runFor(Duration.ofSeconds(2));
        };

    tell.run();
    assertThat(heard).isEmpty();
    assertThat(news.concerns()).singleElement().asString().contains(reference + ":");

    news.returned(reference, () -> {});
    side.runFor(Duration.ofSeconds(1));
    tell.run();
    assertThat(heard).hasSize(1);
    assertThat(news.concerns()).isEmpty();
  }

  @Test
  void aWholeReturnThatALookUpFindsGoesWithItsExecutionAndAnUncheckedPartDoesNot() {
    var kept = new RecentRejections();

    news(kept)
        .foundReturned(item(0).reference(), new Return.Part(Return.Source.BANK, "", 1, 2), "");
    assertThat(kept.returnOf(slot)).isNull();

    news(kept).foundReturned(item(0).reference(), Return.WHOLE, "AC04");
    assertThat(kept.returnOf(slot)).isEqualTo(new Return(slot, Return.WHOLE, "AC04", "bank-0"));
  }

  private CheckedParts news() {
    return news(new RecentRejections());
  }

  private CheckedParts news(RecentRejections kept) {
    World world = side.gateway(0).world();
    return new CheckedParts(
        new NewsToLedger("bank-0", world.loop(), world.ledger(), world.genesis(), kept),
        CompletableFuture.completedFuture(new AmountCheck(world, logKeys)));
  }

  private BankNews.Item item(int earlier) {
    return new BankNews.Item(slot.reference(side.gateway(0).world().genesis()), earlier);
  }

  private void lockWith(BankKey key) {
    Body body = receipt.body().published();
    keys.put(LOG.getLast(), List.of(key.lock(receipt.body().key(), body.commitment())));
  }

  private Response part(SlotId of, long minor, long paidMinor) {
    var word = new Return(of, new Return.Part(Return.Source.PERSON, "", minor, paidMinor), "");
    Request request =
        Request.post(
            URI.create("http://routes"),
            ReturnState.PATH + "/" + of.lane() + "/" + of.slot(),
            Json.object(word::writeFields),
            Duration.ofSeconds(30));
    return ((HttpResult.Answered) side.clock.await(http.client("test", side.outside).send(request)))
        .response();
  }

  private static PaymentReport report(Response response) {
    return ReturnState.read(Json.parse(response.body())).report();
  }
}
