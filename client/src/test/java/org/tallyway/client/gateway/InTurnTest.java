package org.tallyway.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

class InTurnTest {
  private static final URI A = URI.create("http://127.0.0.1:1");
  private static final URI B = URI.create("http://127.0.0.1:2");

  private final List<String> unanswered = new ArrayList<>();
  private Function<URI, Response> answer = _ -> Response.json(_ -> {});

  @Test
  void aFrozenNodeCostsOneSecondOnceAndIsLeftNoRequest() {
    InTurn nodes = nodes((node, _) -> node.equals(B));

    cancel(nodes);
    cancel(nodes);

    assertThat(unanswered).containsExactly("/health PT1S");
  }

  @Test
  void nodesThatAreAllSlowAreStillAsked() {
    cancel(nodes((_, timeout) -> timeout.toSeconds() > 5));

    assertThat(unanswered).containsExactly("/health PT1S", "/health PT1S");
  }

  @Test
  void noNodesReasonIsLost() {
    answer = node -> Problem.unavailable(node.toString()).response();

    assertThatThrownBy(() -> cancel(nodes((_, _) -> true)))
        .hasMessageContainingAll(A.toString(), B.toString());
  }

  @Test
  void aTokenThatEndsDuringAnOrderLeavesItUnknown() {
    answer =
        node ->
            (node.equals(A)
                    ? new Problem(503, "unknown", "Perhaps.")
                    : new Problem(401, "unauthorized", "Revoked."))
                .response();

    assertThatThrownBy(() -> cancel(nodes((_, _) -> true)))
        .isInstanceOfSatisfying(
            Problem.class, problem -> assertThat(problem.reason()).isEqualTo("unknown"));
  }

  private static void cancel(InTurn nodes) {
    nodes.ask(node -> Request.post(node, "/cancel", new byte[0], Duration.ofSeconds(30)), "none");
  }

  private InTurn nodes(BiPredicate<URI, Duration> answers) {
    var http =
        new HttpClient() {
          @Override
          public void send(Request request, Consumer<HttpResult> done) {
            if (answers.test(request.server(), request.timeout())) {
              done.accept(new HttpResult.Answered(answer.apply(request.server())));
            } else {
              unanswered.add(request.path() + " " + request.timeout());
              done.accept(new HttpResult.Unknown("timed out"));
            }
          }

          @Override
          public Loop loop() {
            throw new UnsupportedOperationException();
          }

          @Override
          public void close() {}
        };
    return new InTurn(http, List.of(A, B), "t");
  }
}
