package org.tallyway.cli.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.Particulars;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;

class RelayTest {
  private static final int EVENTS = 20_000;
  private static final String SECRET = "whsec_" + "QUJD".repeat(8);

  /** Every third event is a whole or partial return. A pause may end in a crash. */
  private static final class FaultyEnds implements Relay.Ends {
    final List<Long> accepted = new ArrayList<>();
    final SplittableRandom dice;
    Optional<String> kept = Optional.empty();

    FaultyEnds(long seed) {
      dice = new SplittableRandom(seed);
    }

    @Override
    public EventPage read(Optional<String> after) {
      if (dice.nextInt(4) == 0) {
        throw Problem.unavailable("The lane has no leader.");
      }
      int from = after.map(Integer::parseInt).orElse(0);
      int to = Math.min(EVENTS, from + dice.nextInt(4000));
      return new EventPage(IntStream.range(from, to).mapToObj(FaultyEnds::event).toList(), "" + to);
    }

    private static PayoutEvent event(int slot) {
      return new PayoutEvent(
          "p" + slot,
          0,
          slot,
          "TW",
          slot % 6 == 0 ? PaymentOutcome.RETURNED : PaymentOutcome.PAID,
          Remarks.ofBank("", slot % 6 == 3 ? 1 : 0),
          Particulars.NONE);
    }

    @Override
    public Optional<String> post(byte[] body) {
      if (dice.nextInt(3) == 0) {
        return Optional.of("The webhook answers 500.");
      }
      List<Long> slots = Json.parse(body).list("events", event -> event.number("slot"));
      assertThat(slots).hasSizeBetween(1, Relay.IN_POST);
      accepted.addAll(slots);
      return Optional.empty();
    }

    @Override
    public void keep(String cursor) {
      kept = Optional.of(cursor);
    }

    @Override
    public void pause(String why, Duration length) throws InterruptedException {
      if (dice.nextBoolean()) {
        throw new InterruptedException();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void noFaultOrCrashSkipsOrReordersAnEvent(long seed) {
    var ends = new FaultyEnds(seed);
    var relay = new Relay(ends, RelayCommand.wanting("returned"));
    int crashes = 0;
    while (!ends.kept.equals(Optional.of("" + EVENTS))) {
      try {
        relay.relayPage(ends.kept);
      } catch (InterruptedException crash) {
        crashes++;
      }
    }

    assertThat(crashes).isPositive();
    assertThat(ends.accepted.stream().distinct().toList())
        .isEqualTo(
            IntStream.range(0, EVENTS).filter(i -> i % 3 == 0).asLongStream().boxed().toList());
  }

  /**
   * By {@code printf 'msg_1.1700000000.{}' | openssl dgst -sha256 -hmac ABC...ABC -binary |
   * base64}.
   */
  @Test
  void itSignsTheIdTheTimeAndTheBody() {
    var webhook = new Webhook(URI.create("https://ops.example/hook"), SECRET + "\n");

    assertThat(webhook.signature("msg_1", 1_700_000_000, "{}".getBytes(UTF_8)))
        .isEqualTo("v1,bk3Jr0gA/dMoUjdnLNOf6yQ+MuQ+dOvpK+lilF976G0=");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"http://ops.example/", "ftp://ops.example/", "hook", "https://a:b@ops.example/"})
  void personalDataCrossesNoNetworkInTheClear(String url) {
    assertThatThrownBy(() -> new Webhook(URI.create(url), SECRET))
        .hasMessageContaining("not an address");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "QUJD", "a password of more than twenty-four bytes"})
  void aWeakSecretIsRefused(String secret) {
    assertThatThrownBy(() -> new Webhook(URI.create("https://ops.example/"), secret))
        .hasMessageContaining("24 or more bytes");
  }
}
