package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.gateway.bank.BankNews;
import org.tallyway.gateway.bank.Capacity;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.Refusals;
import org.tallyway.gateway.bank.RequestPacer;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.testkit.ScriptedHttp;

/** Enquiries keep to the limits of an HTTP bank, and leave room for its transfers. */
class EnquiriesTest {
  private static final String BANK = "bank-0";

  private final PaymentSide side = new PaymentSide(1);
  private final List<Integer> enquiries = new ArrayList<>();
  private boolean losesTransfers = true;

  @Test
  void noEnquiryIsLongerThanTheBanksLongestList() {
    start(Double.POSITIVE_INFINITY);
    side.clock.await(side.send(0, side.issue(35, BANK)));
    side.runFor(Duration.ofSeconds(10));

    assertThat(enquiries).contains(10).allMatch(length -> length <= 10);
  }

  @Test
  void oneLastingDoubtLeavesTurnsForOtherPayments() {
    start(1.0 / 3);
    assertThat(side.pay(0, side.issue(Kind.PAY, BANK))).isEqualTo("in_doubt");
    losesTransfers = false;
    side.runFor(Duration.ofSeconds(30));

    for (Receipt receipt : side.issue(3, BANK)) {
      assertThat(side.pay(0, receipt)).isEqualTo("executed");
    }
  }

  private void start(double perSecond) {
    var terms =
        new HttpBank.Terms(
            BANK, "rail", URI.create("http://bank"), () -> "", Set.of(Kind.PAY), false);
    side.line(BANK).substitute =
        loop ->
            new HttpBank(
                new ScriptedHttp(
                    loop, request -> Optional.of(new HttpResult.Answered(answer(request)))),
                terms,
                new Capacity(4, 10),
                new RequestPacer(() -> perSecond, loop.nanoTime()),
                BankNews.UNHEARD,
                new Refusals(BANK));
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofSeconds(1));
  }

  private Response answer(Request request) {
    if (request.path().endsWith("/enquiries")) {
      enquiries.add(Json.parse(request.body()).get("attempts").list().size());
      return results(enquiries.getLast(), "not_seen");
    }
    return request.path().endsWith("/transfers") && losesTransfers
        ? Response.json(502, new byte[0])
        : results(1, "executed");
  }

  private static Response results(int count, String status) {
    return Response.json(
        200,
        Json.list(
            "results",
            Collections.nCopies(count, status),
            (out, each) -> {
              out.writeStartObject();
              out.writeStringField("status", each);
              out.writeEndObject();
            }));
  }
}
