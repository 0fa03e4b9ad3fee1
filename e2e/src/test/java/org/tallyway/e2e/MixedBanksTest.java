package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;

/**
 * Fourteen banks of mixed speeds and contracts, and a gateway that dies with thousands in flight.
 */
@SuppressWarnings("NullAway.Init")
@Tag("long")
@Tag("timed")
class MixedBanksTest {
  private static final int BANKS = 14;
  private static final int EACH = 900;
  private static final int THOUSANDS = 2000;
  private static final List<Integer> MEDIANS_MS = List.of(50, 1500, 3000);

  /** The banks before these have fences. */
  private static final int FIRST_WITH_LONG_KEYS = 6;

  private static final int RATE_LIMITED = 9;
  private static final int SETTLES_LATER = 10;
  private static final int LAGS = 11;
  private static final int FIRST_WITH_SHORT_KEYS = 12;

  private static Cluster cluster;

  @BeforeAll
  static void up() throws Exception {
    cluster = Cluster.up("--gateways", "3", "--shards", "2");
    for (LocalNode gateway : cluster.nodes(Role.GATEWAY)) {
      cluster.changeBanks(gateway, MixedBanksTest::withContract);
      cluster.stop(gateway);
      cluster.start(gateway);
    }
    order("/v1/faults/keys", RATE_LIMITED, "'requests_per_second': 150");
    order("/v1/faults/keys", SETTLES_LATER, "'settle_ms': 8000");
    order("/v1/faults/keys", LAGS, "'look_up_lag_ms': 600000");
    for (int bank = FIRST_WITH_SHORT_KEYS; bank < BANKS; bank++) {
      // Far shorter than the gateways were told, so that any second send pays twice.
      order("/v1/faults/keys", bank, "'key_life_ms': 1");
    }
    setUsualSpeeds();
  }

  private static void setUsualSpeeds() {
    for (int bank = 0; bank < BANKS; bank++) {
      int median = MEDIANS_MS.get(bank % MEDIANS_MS.size());
      setSpeed(bank, median, 2 * median);
    }
  }

  /** All but the quickest take nearly the 20 s that a bank may, so that payments pile up. */
  private static void slowDown() {
    for (int bank = 0; bank < BANKS; bank++) {
      if (bank % MEDIANS_MS.size() > 0) {
        setSpeed(bank, 18_000, 19_000);
      }
    }
  }

  private static void setSpeed(int bank, int medianMs, int p98Ms) {
    order("/v1/faults", bank, "'mode': 'up', 'median_ms': " + medianMs + ", 'p98_ms': " + p98Ms);
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  private static BankSettings withContract(BankSettings bank) {
    int number = Integer.parseInt(bank.name().substring("bank-".length()));
    var options = new HashMap<>(bank.options());
    if (number >= FIRST_WITH_LONG_KEYS) {
      options.put("key_life_seconds", number < FIRST_WITH_SHORT_KEYS ? "86400" : "1800");
    }
    if (number == RATE_LIMITED) {
      options.put("requests_per_second", "150");
    }
    return new BankSettings(
        bank.name(),
        number < FIRST_WITH_LONG_KEYS ? "sandbox" : "sandbox_keys",
        bank.waitForSeal(),
        options);
  }

  @Test
  void aKilledGatewayLeavesNothingPaidTwiceAndNothingForAPersonWhereKeysLiveLong()
      throws Exception {
    var owed = new HashSet<String>();
    var decisions = new ArrayList<String>();
    for (int i = 0; i < EACH * BANKS; i++) {
      decisions.add(decision("mixed-" + i, i % BANKS));
      if (i % BANKS < FIRST_WITH_SHORT_KEYS) {
        owed.add("mixed-" + i);
      }
    }
    slowDown();
    CompletableFuture<List<JsonValue>> logged =
        CompletableFuture.supplyAsync(() -> payOutInHalves(decisions));
    LocalNode victim;
    try {
      Web.until(
          "transfers are flowing, and a gateway has thousands in hand",
          () -> executions() > EACH && inHand(busiestGateway()) > THOUSANDS * 11 / 10);
      victim = busiestGateway();
      ProcessHandle process = victim.process().orElseThrow();
      assertThat(inHand(victim)).as("in hand at the kill").isGreaterThanOrEqualTo(THOUSANDS);
      process.destroyForcibly();
      assertThat(BANKS * EACH - executions()).isGreaterThan(3000);
    } finally {
      setUsualSpeeds();
    }
    Web.until("the gateway ends", () -> !victim.running());
    assertThat(logged.join()).allMatch(result -> result.has("receipt"));

    long end = System.nanoTime() + Duration.ofMinutes(3).toNanos();
    while (!fed("paid").containsAll(owed) && System.nanoTime() < end) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    assertThat(fed("paid")).containsAll(owed);
    List<String> paid = cluster.paidIds();
    assertThat(paid).doesNotHaveDuplicates();
    assertThat(new HashSet<>(paid).containsAll(owed)).isTrue();
    cluster.start(victim);
    assertThat(cluster.run("doubts", "--json").json().list("doubts", doubt -> doubt.text("bank")))
        .isSubsetOf("bank-12", "bank-13");
  }

  @Test
  void aPaymentIsAtItsBankAtOnceThenPaidThenReturned() throws Exception {
    JsonValue result = payOut(List.of(decision("later", SETTLES_LATER)), 60_000).getFirst();
    assertThat(List.of(result.text("status"), result.text("outcome")))
        .containsExactly("pending", "at_bank");
    String reference = result.text("reference");
    Web.until("it is listed as at its bank", () -> isListedAtItsBank(reference));
    Web.until("it leaves that list", () -> !isListedAtItsBank(reference));
    assertThat(cluster.run("payout", "--id", "later").expect(0).json().text("outcome"))
        .as("what became of it when it left that list")
        .isEqualTo("paid");

    Web.until("it is paid", () -> fed("paid").contains("later"));
    order("/v1/faults/returns", SETTLES_LATER, "'reference': '" + reference + "'");
    Web.until("the feed has its return", () -> fed("returned").contains("later"));
    payOut(List.of(decision("later", SETTLES_LATER)), 5000);
    assertThat(cluster.paidIds()).containsOnlyOnce("later");
  }

  /** However long the bank takes, the payment must never be called a doubt. */
  private static boolean isListedAtItsBank(String reference) {
    try {
      assertThat(cluster.run("doubts").out()).doesNotContain(reference);
      return cluster.run("doubts", "--at-bank").expect(0).out().contains(reference);
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** The log does not share the work out evenly. */
  private static LocalNode busiestGateway() {
    return Collections.max(
        cluster.nodes(Role.GATEWAY), Comparator.comparingDouble(MixedBanksTest::inHand));
  }

  private static double inHand(LocalNode gateway) {
    return Web.metric(gateway.node().url(), "tallyway_gateway_payments_in_hand");
  }

  /** Listing the transfers takes so long that most would be over by the end. */
  private static double executions() {
    return Web.get(cluster.url(Role.BANK), "/metrics", cluster.token(Token.SANDBOX))
        .body()
        .lines()
        .filter(line -> line.startsWith("tallyway_bank_transfers"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private static String decision(String id, int bank) {
    return Payroll.decision(id, "pay", "A1").replace("bank-3", "bank-" + bank);
  }

  /** They are too many for one list. */
  private static List<JsonValue> payOutInHalves(List<String> decisions) {
    int half = decisions.size() / 2;
    var results = new ArrayList<>(payOut(decisions.subList(0, half), 0));
    results.addAll(payOut(decisions.subList(half, decisions.size()), 0));
    return results;
  }

  private static List<JsonValue> payOut(List<String> decisions, int waitMillis) {
    String body =
        "{\"wait_ms\": " + waitMillis + ", \"decisions\": [" + String.join(",", decisions) + "]}";
    return Web.post(cluster.url(Role.LOG), "/v1/payouts", cluster.token(Token.LOG), body)
        .json()
        .get("results")
        .list();
  }

  private static void order(String path, int bank, String fields) {
    String body = ("{'bank': 'bank-" + bank + "', " + fields + "}").replace('\'', '"');
    assertThat(Web.post(cluster.url(Role.BANK), path, cluster.token(Token.SANDBOX), body).status())
        .isEqualTo(200);
  }

  private static Set<String> fed(String outcome) {
    var ids = new HashSet<String>();
    for (String after = ""; ; ) {
      JsonValue page =
          Web.get(cluster.url(Role.LOG), "/v1/events?wait_ms=0" + after, cluster.token(Token.LOG))
              .json();
      List<PayoutEvent> events = page.list("events", PayoutEvent::read);
      if (events.isEmpty()) {
        return ids;
      }
      events.stream()
          .filter(event -> event.outcome().code().equals(outcome))
          .forEach(event -> ids.add(event.id()));
      after = "&after=" + page.text("next");
    }
  }
}
