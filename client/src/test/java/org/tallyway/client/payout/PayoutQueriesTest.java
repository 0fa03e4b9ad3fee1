package org.tallyway.client.payout;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.testkit.SimulatedClock;

class PayoutQueriesTest {
  private final List<Request> sent = new ArrayList<>();
  private Json.Fields answer = new Resumed(0, List.of())::writeFields;

  @Test
  void everyResumptionGivesItsReason() {
    PayoutQueries log =
        new PayoutQueries(new Log(), List.of(URI.create("http://log")), "token").because("meant");
    log.resume(List.of("wage"));
    log.resume(List.of("wage"), Map.of("wage", 1L));

    assertThat(sent)
        .map(request -> Json.parse(request.body()).text("reason"))
        .containsExactly("meant", "meant");
  }

  @Test
  void aBarredIdCountsAsTakenBesideALoggedOne() {
    answer =
        out -> {
          Json.writeList(out, "ids", List.of("paid"), JsonGenerator::writeString);
          Json.writeList(out, "barred", List.of("010042"), JsonGenerator::writeString);
        };
    var log = new PayoutQueries(new Log(), List.of(URI.create("http://log")), "token");

    assertThat(log.loggedAmong(List.of("paid", "010042", "10042"))).containsOnly("paid", "010042");
  }

  private final class Log implements HttpClient {
    private final Loop loop = new SimulatedClock().newLoop();

    @Override
    public void send(Request request, Consumer<HttpResult> done) {
      sent.add(request);
      done.accept(new HttpResult.Answered(Response.json(answer)));
    }

    @Override
    public Loop loop() {
      return loop;
    }

    @Override
    public void close() {}
  }
}
