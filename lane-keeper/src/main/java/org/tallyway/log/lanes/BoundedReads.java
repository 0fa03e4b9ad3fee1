package org.tallyway.log.lanes;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.flow.Stage;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.rpc.RpcRequest;

/**
 * Admission for one kind of question that callers put to a lane's leader. Every node's door lets a
 * few through, and this bounds what they come to together.
 */
public final class BoundedReads implements Consumer<RpcRequest> {
  private static final byte[] BUSY = {0};

  /** In items. A page has 1,000, and takes a reader tens of milliseconds. */
  private static final Stage.Limits SHORT = new Stage.Limits(1024, 8192);

  private static final Stage.Limits LONG = new Stage.Limits(2000, 32_000);

  /** Well within the time that the asking node waits, so no answer is made for nobody. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Loop loop;
  private final ToIntFunction<byte[]> items;
  private final Consumer<RpcRequest> handler;
  private final Stage stage;

  /** {@code items} tells from a question about how many items its answer has. */
  public BoundedReads(Loop loop, ToIntFunction<byte[]> items, Consumer<RpcRequest> handler) {
    this.loop = loop;
    this.items = items;
    this.handler = handler;
    stage = new Stage(loop::nanoTime, PATIENCE, SHORT, LONG);
  }

  /** For a question that is one list, however long its items are. */
  public static BoundedReads ofList(Loop loop, Consumer<RpcRequest> handler) {
    return new BoundedReads(loop, BoundedReads::lengthOf, handler);
  }

  /** The list's count follows the version. The handler declines a question that has none. */
  private static int lengthOf(byte[] question) {
    try {
      var in = new Decoder(question);
      var _ = in.u8();
      return in.number(Integer.MAX_VALUE);
    } catch (InvalidException malformed) {
      return 1;
    }
  }

  /** Whether this reply says that the leader had no room, and did nothing. */
  public static boolean isRefusal(byte[] reply) {
    return Arrays.equals(reply, BUSY);
  }

  @Override
  public void accept(RpcRequest request) {
    int weight = Math.max(1, items.applyAsInt(request.body()));
    Urgency urgency = Priority.ofList(weight).urgency();
    var admitted = new Admitted(request, () -> stage.finished(urgency, weight));
    stage.offer(
        urgency,
        new Stage.Job(
            weight, () -> loop.execute(() -> handle(admitted)), () -> request.reply(BUSY)));
  }

  private void handle(RpcRequest request) {
    try {
      handler.accept(request);
    } catch (InvalidException malformed) {
      request.decline("the question is malformed");
    }
  }

  private record Admitted(RpcRequest request, Runnable finished) implements RpcRequest {
    @Override
    public String caller() {
      return request.caller();
    }

    @Override
    public Role callerRole() {
      return request.callerRole();
    }

    @Override
    public byte[] body() {
      return request.body();
    }

    @Override
    public void reply(byte[] body) {
      finished.run();
      request.reply(body);
    }

    @Override
    public void decline(String why) {
      finished.run();
      request.decline(why);
    }
  }
}
