package org.tallyway.client.board.wire;

import java.time.Duration;
import org.tallyway.client.board.Certified;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * One kind of binary request to a board node. A request travels with the least height that the
 * caller accepts, and a reply with the certificate that it was read under.
 *
 * @param patience how long a caller waits for one node before it also asks the next
 * @param <Q> the request
 * @param <R> the reply
 */
public record BoardCall<Q, R>(String name, Duration patience, Codec<Q> request, Codec<R> reply) {
  /** A node that is still silent after this long has been overtaken by a call to another. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  /** A request, and the least certified height from which it may be answered. */
  public record Asked<Q>(long leastHeight, Q request) {}

  public Duration timeout() {
    return patience.plus(GRACE);
  }

  public String path() {
    return "/v1/calls/" + name;
  }

  /** The call on the peer port, where only the log may make it. */
  public RpcMethod method() {
    return RpcMethod.of("board." + name, Role.LOG);
  }

  public Codec<Asked<Q>> asked() {
    return new Codec<>(
        (out, asked) -> request.write().accept(out.number(asked.leastHeight()), asked.request()),
        in -> new Asked<>(in.number(), request.read().apply(in)));
  }

  public Codec<Certified<R>> answered() {
    return new Codec<>(
        (out, answer) -> reply.write().accept(out.put(answer.certificate()), answer.value()),
        in -> new Certified<>(Certificate.decode(in), reply.read().apply(in)));
  }
}
