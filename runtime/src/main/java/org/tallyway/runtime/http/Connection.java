package org.tallyway.runtime.http;

import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;

/** One client's connection, which is closed if it stays too long in any phase. */
final class Connection {
  /** Each phase's limit is for the whole phase, so that trickling bytes does not extend it. */
  enum Phase {
    NEW(Duration.ofSeconds(20)),
    READING(Duration.ofSeconds(30)),
    HANDLING(Duration.ofMinutes(5)),
    WRITING(Duration.ofSeconds(60)),
    IDLE(Duration.ofSeconds(75));

    private final long limitSeconds;

    Phase(Duration limit) {
      limitSeconds = limit.toSeconds();
    }
  }

  private final HttpConnection socket;
  private final Allowance allowance;
  private Phase phase = Phase.NEW;
  private int secondsInPhase;
  private Runnable abandon = () -> {};

  Connection(HttpConnection socket, Allowance allowance) {
    this.socket = socket;
    this.allowance = allowance;
  }

  Allowance allowance() {
    return allowance;
  }

  /** Starts a request, with what gives back its memory should the connection end first. */
  void begin(Runnable onAbandon) {
    abandon = onAbandon;
    enter(Phase.READING);
  }

  void enter(Phase next) {
    phase = next;
    secondsInPhase = 0;
  }

  /** An answer has left. A pipelined request may have begun already. */
  void written() {
    if (phase == Phase.WRITING) {
      enter(Phase.IDLE);
    }
  }

  void secondPassed() {
    if (++secondsInPhase > phase.limitSeconds) {
      // A polite close would wait for the very client that is not reading.
      ((ConnectionBase) socket).channelHandlerContext().close();
    }
  }

  void closed() {
    allowance.closed();
    abandon.run();
  }
}
