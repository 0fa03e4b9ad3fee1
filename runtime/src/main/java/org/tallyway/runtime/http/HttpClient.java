package org.tallyway.runtime.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sends each request at most once. It never resends and never follows a redirect, because a silent
 * resend to a bank is a second payment. Connections are kept and reused. It speaks plain HTTP only
 * to loopback addresses.
 */
public interface HttpClient extends AutoCloseable {
  /**
   * Sends a request, from any thread. The callback runs exactly once, on this client's loop, never
   * inside this call.
   */
  void send(Request request, Consumer<HttpResult> done);

  /** Sends a request. The future never fails. */
  default CompletableFuture<HttpResult> send(Request request) {
    var result = new CompletableFuture<HttpResult>();
    send(request, result::complete);
    return result;
  }

  @Override
  void close();
}
