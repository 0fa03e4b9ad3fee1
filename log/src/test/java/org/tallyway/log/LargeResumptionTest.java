package org.tallyway.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;

/** A resumption may say what was seen of every id that it may name. */
class LargeResumptionTest {
  private final Rig rig = new Rig(1, 1);
  private final RigHttp http = new RigHttp(rig);
  private final RigEngine engine = new RigEngine(rig, rig.node(0));

  @ParameterizedTest
  @ValueSource(ints = {129, 10_000})
  void allAreResumedThoughTheirIdsAreTheLongest(int count) {
    engine.setLimits(LimitsTest.limits("EUR", 50, -1));
    List<String> ids =
        IntStream.range(0, count).mapToObj(i -> "w".repeat(122) + (100_000 + i)).toList();
    engine.send(
        new Origin("engine", ""),
        ids.stream()
            .map(id -> new Decision(id, "w", Kind.PAY, 100, "EUR", Rig.BANK, "A", null, null, null))
            .toList());
    assertThat(rig.gateway.paidSlots).isEmpty();
    byte[] order =
        Json.object(
            out -> {
              Json.writeList(out, "ids", ids, JsonGenerator::writeString);
              out.writeObjectFieldStart(PayoutQueries.SEEN);
              for (String id : ids) {
                out.writeNumberField(id, 1L << 50);
              }
              out.writeEndObject();
            });

    Response answer =
        http.call(
            rig.node(0), "POST", "/v1/payouts/resume", "from-the-file", new String(order, UTF_8));
    rig.run(30);

    assertThat(answer.status()).isEqualTo(200);
    assertThat(Json.parse(answer.body()).number("resumed")).isEqualTo(count);
    assertThat(rig.gateway.paidSlots).hasSize(count);
  }
}
