package org.tallyway.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.Timeouts;
import org.tallyway.runtime.flow.Shares;

/** One request of a client, from waiting for a connection until its only result. */
final class Call extends Timeouts.Entry {
  static final String ILLEGAL_TEXT = "its path or a header holds a character that HTTP forbids";
  static final String CLOSED_EARLY = "the connection closed before the answer";
  private static final byte[] NOTHING = {};
  private static final int FIRST_FINAL_STATUS = 200;

  /**
   * What all the answers that this process is receiving may hold. Once it is used up, an answer of
   * the server that has sent most makes way, so no server can fill the heap or crowd out another.
   */
  private static final Shares ANSWERS = new Shares(Runtime.getRuntime().maxMemory() / 4);

  /** The number of calls is bounded, and short answers are not worth a lock. */
  private static final int FREE_BYTES = 4 << 10;

  private static final String NO_ROOM = "its unfinished answers take too much memory";

  private final Loop loop;
  private final long madeAt;
  private Request request;
  private final BooleanSupplier wanted;
  private final Consumer<HttpResult> done;
  private final @Nullable Consumer<Response> parts;
  private final Body body = new Body();
  private @Nullable Runnable abandon;
  private @Nullable Response head;
  private Shares.@Nullable Holding holding;
  private BooleanSupplier pushedBack = () -> false;
  private long received;
  private boolean partScheduled;
  private boolean finished;

  Call(
      Loop loop,
      Request request,
      BooleanSupplier wanted,
      @Nullable Consumer<Response> parts,
      Consumer<HttpResult> done) {
    this.parts = parts;
    this.wanted = wanted;
    this.loop = loop;
    this.request = request;
    this.done = done;
    madeAt = loop.nanoTime();
  }

  @Override
  protected void timedOut() {
    fail(
        abandon == null && pushedBack.getAsBoolean()
            ? HttpResult.NotSent.PUSHED_BACK
            : "no answer in time");
  }

  /** Sets what says whether a server that still answers is keeping this call waiting. */
  void waitsWhile(BooleanSupplier serverPushesBack) {
    pushedBack = serverPushesBack;
  }

  /**
   * Ends it unsent if it was pushed back for nine tenths of its time. Sent now, it would only load
   * the server, and leave its sender unsure of the outcome.
   *
   * @param pushedBackAt when its server last kept a call waiting
   */
  void endIfTooLateToSend(long pushedBackAt) {
    if (ageNanos() > request.timeout().toNanos() / 10 * 9 && pushedBackAt - madeAt >= 0) {
      fail(HttpResult.NotSent.PUSHED_BACK);
    }
  }

  long ageNanos() {
    return loop.nanoTime() - madeAt;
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

  /**
   * From here on, a failure leaves the outcome unknown, and the request's body is not kept.
   *
   * @param onFailure sees to it that a late answer is not taken for another call's
   */
  void sending(Runnable onFailure) {
    abandon = onFailure;
    request =
        new Request(request.method(), request.server(), "", Map.of(), NOTHING, request.timeout());
  }

  /** The head of the answer, unless it is only an interim one. */
  void head(int status, Map<String, String> headers) {
    if (status >= FIRST_FINAL_STATUS) {
      head = new Response(status, headers, NOTHING);
    }
  }

  boolean hasHead() {
    return head != null;
  }

  void content(ByteBuf bytes, int maxBytesInAll) {
    received += bytes.readableBytes();
    if (received > maxBytesInAll) {
      fail("the answer is too large");
      return;
    }
    if (finished || !hold(body.size() + bytes.readableBytes())) {
      fail(NO_ROOM);
      return;
    }
    body.add(ByteBufUtil.getBytes(bytes));
    if (parts != null && head != null && head.isStreamed() && !partScheduled) {
      partScheduled = true;
      Response begun = head;
      loop.execute(() -> givePart(parts, begun));
    }
  }

  private boolean hold(int bytes) {
    if (holding == null && bytes > FREE_BYTES) {
      holding =
          ANSWERS.open(
              request.server().getRawAuthority(),
              System::nanoTime,
              () -> loop.execute(() -> fail(NO_ROOM)));
    }
    return holding == null || holding.resize(bytes);
  }

  private void givePart(Consumer<Response> listener, Response begun) {
    partScheduled = false;
    if (body.size() > 0) {
      listener.accept(new Response(begun.status(), begun.headers(), body.take()));
    }
  }

  /** The answer has all come. */
  void complete() {
    if (head == null) {
      fail("the answer has no status");
    } else if (!finished) {
      finish(new HttpResult.Answered(new Response(head.status(), head.headers(), body.take())));
    }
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
    finish(abandon == null ? new HttpResult.NotSent(reason) : new HttpResult.Unknown(reason));
    if (abandon != null) {
      abandon.run();
    }
  }

  private void finish(HttpResult result) {
    if (!finished) {
      finished = true;
      cancelTimeout();
      body.discard();
      if (holding != null) {
        holding.release();
      }
      loop.execute(() -> done.accept(result));
    }
  }
}
