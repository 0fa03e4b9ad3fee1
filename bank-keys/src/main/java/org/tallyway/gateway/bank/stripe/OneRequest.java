package org.tallyway.gateway.bank.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stripe.Stripe;
import com.stripe.exception.ApiConnectionException;
import com.stripe.net.HttpHeaders;
import com.stripe.net.StripeRequest;
import com.stripe.net.StripeResponse;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/**
 * Carries one request of Stripe's library. The library's own transport cannot be asked anything
 * once its connection is open, and the JDK under it may resend a POST unasked.
 */
final class OneRequest extends com.stripe.net.HttpClient {
  private static final Duration TIMEOUT = Bank.PATIENCE;

  private final HttpClient http;
  private final URI server;
  private final BooleanSupplier mayLeave;
  private @Nullable HttpResult result;

  OneRequest(HttpClient http, URI server, BooleanSupplier mayLeave) {
    this.http = http;
    this.server = server;
    this.mayLeave = mayLeave;
  }

  HttpResult result() {
    return result == null ? new HttpResult.NotSent("Stripe's library refused the request") : result;
  }

  /** Blocks, so not on the loop. */
  @Override
  public StripeResponse request(StripeRequest request) throws ApiConnectionException {
    if (result != null) {
      throw new ApiConnectionException("A request is never sent twice.");
    }
    var ended = new CompletableFuture<HttpResult>();
    http.send(translate(request), mayLeave, ended::complete);
    result = ended.join();
    if (!(result instanceof HttpResult.Answered(Response response))) {
      throw new ApiConnectionException("No answer came.");
    }
    var headers = new HashMap<String, List<String>>();
    response.headers().forEach((name, value) -> headers.put(name, List.of(value)));
    return new StripeResponse(
        response.status(), HttpHeaders.of(headers), new String(response.body(), UTF_8));
  }

  private Request translate(StripeRequest request) {
    var headers = new HashMap<String, String>();
    request
        .headers()
        .map()
        .forEach(
            (name, values) -> headers.put(name.toLowerCase(Locale.ROOT), String.join(",", values)));
    headers.put("user-agent", "Stripe/v1 JavaBindings/" + Stripe.VERSION);
    byte[] body = {};
    if (request.content() != null) {
      headers.put("content-type", request.content().contentType());
      body = request.content().byteArrayContent();
    }
    String path = request.url().getFile().substring(server.getRawPath().length());
    return new Request(request.method().name(), server, path, headers, body, TIMEOUT);
  }
}
