package org.tallyway.gateway.bank.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.ledgerapi.Return;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Response;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;

/** However a bank ends or links the pages of its returns, it is asked every few seconds. */
class ListsOfReturnsTest {
  private static final int MOST_LISTS_IN_A_MINUTE = 20;

  private final SimulatedClock clock = new SimulatedClock();
  private final List<String> told = new ArrayList<>();
  private final List<Integer> places = new ArrayList<>();
  private int lists;

  @ParameterizedTest
  @ValueSource(strings = {", 'next': ''", ", 'next': null", ""})
  void theLastPageNeedsNoCursor(String next) {
    KeyedBank bank =
        follow(after -> after.isEmpty() ? page("a", ", 'next': '1'") : page("b", next));

    assertThat(told).contains("a  true", "b  true");
    assertThat(bank.payerFaults()).isEmpty();
  }

  @Test
  void pagesThatGoRoundAreNamed() {
    KeyedBank bank =
        follow(
            after -> after.equals("1") ? page("b", ", 'next': '0'") : page("a", ", 'next': '1'"));

    assertThat(bank.payerFaults())
        .singleElement()
        .asString()
        .startsWith("east ")
        .contains("circle");
  }

  @Test
  void soIsOnePageUnderEverNewCursors() {
    KeyedBank bank = follow(_ -> page("a", ", 'next': '" + lists + "'"));

    assertThat(bank.payerFaults()).singleElement().asString().contains("circle");
  }

  @Test
  void anEmptyListMayBeNull() {
    assertThat(follow(_ -> "{'returns': null, 'next': ''}").payerFaults()).isEmpty();
  }

  @Test
  void aPageWithNoListIsNamedWithItsBank() {
    assertThat(follow(_ -> "{'items': []}").payerFaults())
        .singleElement()
        .asString()
        .startsWith("east gives no list");
  }

  @Test
  void eachItemIsToldWithItsOwnIdAndWhetherItWasThereAtTheStart() {
    String first = "{'reference': 'a', 'return_id': 'r1'}";
    var _ =
        follow(
            _ ->
                "{'returns': ["
                    + first
                    + (lists > 1 ? ", " + first.replace("r1", "r2") : "")
                    + "]}");

    assertThat(told).startsWith("a r1 true", "a r1 false", "a r2 false");
  }

  @Test
  void aReturnThatIsListedTwiceHasTwoPlacesHoweverOftenItsPageIsRead() {
    var _ = follow(after -> after.isEmpty() ? page("a", ", 'next': '1'") : page("a", ""));

    assertThat(places).hasSizeGreaterThan(3).startsWith(0, 1, 1).containsOnly(0, 1);
  }

  @Test
  void soHasOneThatIsTwiceOnAPage() {
    var _ = follow(_ -> "{'references': ['a', 'b', 'a']}");

    assertThat(places).startsWith(0, 0, 1, 0, 0, 1).containsOnly(0, 1);
  }

  private static String page(String reference, String next) {
    return "{'returns': [{'reference': '" + reference + "'}]" + next + "}";
  }

  private KeyedBank follow(UnaryOperator<String> pages) {
    Loop loop = clock.newLoop();
    var http =
        new ScriptedHttp(
            loop,
            request -> {
              assertThat(++lists).isLessThan(MOST_LISTS_IN_A_MINUTE);
              String page = pages.apply(request.path().replaceAll(".*after=", ""));
              return Optional.of(
                  new HttpResult.Answered(
                      Response.json(200, page.replace('\'', '"').getBytes(UTF_8))));
            });
    var terms = new Provider.Terms("rail", Set.of(Kind.PAY), Duration.ofDays(1));
    var bank =
        new KeyedBank(
            loop,
            new HttpProvider(http, URI.create("http://bank"), "east", () -> "", terms, true),
            new Standing(
                "east",
                new Ledger(),
                () -> Double.POSITIVE_INFINITY,
                () -> OptionalLong.of(loop.utcMillis()),
                loop.nanoTime()),
            1);
    loop.execute(bank::followReturns);
    clock.runFor(Duration.ofMinutes(1));
    return bank;
  }

  private final class Ledger implements BankNews {
    @Override
    public void rejected(String reference, String code, String words) {}

    @Override
    public void returned(String reference, Return.Extent extent, String code, Runnable heard) {}

    @Override
    public void listed(
        Item item, Return.Extent extent, String code, Return.Listing listing, Runnable heard) {
      told.add(item.reference() + " " + listing.id() + " " + listing.foundAtStart());
      places.add(listing.earlier());
      heard.run();
    }
  }
}
