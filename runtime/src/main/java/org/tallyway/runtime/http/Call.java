package org.tallyway.runtime.http;

import io.netty.channel.Channel;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/** One request of a client, from waiting for a connection until its only result. */
final class Call {
  private final Loop loop;
  private final Request request;
  private final BooleanSupplier wanted;
  private final Consumer<HttpResult> done;
  private final Loop.Timer timeout;
  private @Nullable Channel sentOn;
  private boolean finished;

  Call(Loop loop, Request request, BooleanSupplier wanted, Consumer<HttpResult> done) {
    this.wanted = wanted;
    this.loop = loop;
    this.request = request;
    this.done = done;
    timeout = loop.schedule(request.timeout(), () -> fail("no answer in time"));
  }

  Request request() {
    return request;
  }

  /** A finished call that was not sent has been reported so, and must never go. */
  boolean isFinished() {
    return finished;
  }

  /** Says whether it may still go, and ends it if its sender has lost interest. */
  boolean mayGo() {
    if (!finished && !wanted.getAsBoolean()) {
      fail("it was withdrawn");
    }
    return !finished;
  }

  /** From here on, a failure leaves the outcome unknown. */
  void sending(Channel channel) {
    sentOn = channel;
  }

  void answered(Response response) {
    finish(new HttpResult.Answered(response));
  }

  void fail(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    fail(root.getMessage() == null ? root.toString() : root.getMessage());
  }

  void fail(String why) {
    if (finished) {
      return;
    }
    String reason = request.server() + ": " + why;
    finish(sentOn == null ? new HttpResult.NotSent(reason) : new HttpResult.Unknown(reason));
    if (sentOn != null) {
      // Or a late answer would be taken for the next request's.
      sentOn.close();
    }
  }

  private void finish(HttpResult result) {
    if (!finished) {
      finished = true;
      timeout.cancel();
      loop.execute(() -> done.accept(result));
    }
  }
}
