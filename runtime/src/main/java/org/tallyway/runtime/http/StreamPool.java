package org.tallyway.runtime.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;

/**
 * A few HTTP/2 connections to one server, or HTTP/1.1 while it turns out to speak only that. No
 * call leaves before the server has shown which, so none is lost or repeated in finding out.
 */
final class StreamPool implements Pool {
  /** A connection is served by one of the server's loops, so a busy client needs several. */
  private static final int MAX_FOR_SPEED = 4;

  /** More are opened only while all are full. At a node's limit these hold 131,072 calls. */
  private static final int MAX_CONNECTIONS = 32;

  /**
   * Calls that share a connection share its packets and wake-ups, so another is used only for each
   * 4,000 calls a second. A KiB of body counts as a call.
   */
  private static final int CALLS_IN_SPELL = 400;

  private static final long SPELL_NANOS = Duration.ofMillis(100).toNanos();

  /** A server that lacks HTTP/2 is asked again this often, since a proxy or a bank may change. */
  private static final long ASK_AGAIN_NANOS = Duration.ofSeconds(5).toNanos();

  private final BooleanSupplier pushedBack = this::isPushedBack;
  private final EventLoop loop;
  private final HttpClient.Settings settings;
  private final Destination server;
  private final Pool serial;
  private final Deque<Call> waiting = new ArrayDeque<>();
  private final Set<Runnable> whenCleared = new LinkedHashSet<>();

  /** Those that take new calls. */
  private final List<StreamConnection> usable = new ArrayList<>();

  private final List<StreamConnection> all = new ArrayList<>();
  private long spellBegan;
  private long callsInSpell;
  private long callsInLastSpell;

  /** Why calls last had to wait. */
  private boolean lackedWindow;

  private long pushedBackAt;
  private boolean dialling;
  private long dialledAt;
  private boolean lastDialFailed;
  private boolean speaksOnlySerial;
  private boolean closed;

  StreamPool(EventLoop loop, HttpClient.Settings settings, Destination server, Pool serial) {
    this.loop = loop;
    this.settings = settings;
    this.server = server;
    this.serial = serial;
    spellBegan = loop.nanoTime();
    pushedBackAt = spellBegan - Duration.ofDays(1).toNanos();
  }

  @Override
  public void submit(Call call) {
    if (speaksOnlySerial) {
      serial.submit(call);
      dialIf(isTimeToAskAgain());
    } else if (waiting.size() >= MAX_WAITING_CALLS) {
      call.fail("too many requests are waiting");
      serveWaiting();
    } else {
      count(call);
      call.waitsWhile(pushedBack);
      waiting.add(call);
      serveWaiting();
    }
  }

  @Override
  public void close() {
    closed = true;
    serial.close();
    waiting.forEach(call -> call.fail("the client is closed"));
    List.copyOf(all).forEach(StreamConnection::close);
  }

  @Override
  public boolean isBackedUp(Runnable cleared) {
    while (!waiting.isEmpty() && !waiting.element().mayGo()) {
      waiting.remove();
    }
    if (!waiting.isEmpty()) {
      whenCleared.add(cleared);
    }
    return !waiting.isEmpty();
  }

  @Override
  public void prepare() {
    usable.removeIf(StreamConnection::isStale);
    dialIf(usable.isEmpty() && !speaksOnlySerial);
  }

  @Override
  public long pushedBackNanos() {
    while (!waiting.isEmpty() && waiting.element().isFinished()) {
      waiting.remove();
    }
    return waiting.isEmpty() || !isPushedBack() ? 0 : waiting.element().ageNanos();
  }

  void roomMade() {
    if (!waiting.isEmpty()) {
      loop.execute(this::serveWaiting);
    }
  }

  private void serveWaiting() {
    usable.removeIf(StreamConnection::isStale);
    while (!waiting.isEmpty()) {
      if (!waiting.element().mayGo()) {
        waiting.remove();
        continue;
      }
      StreamConnection best = leastBusy();
      if (best == null || usable.size() < wanted()) {
        // A connection whose server reads nothing is pushing back, and another would evade that.
        long most =
            usable.stream().allMatch(StreamConnection::lacksStreams)
                ? MAX_CONNECTIONS
                : usable.stream().anyMatch(StreamConnection::lacksWindow)
                    ? wanted()
                    : MAX_FOR_SPEED;
        dialIf(
            usable.isEmpty() || (usable.size() < most && (!lastDialFailed || isTimeToAskAgain())));
      }
      if (best == null) {
        lackedWindow = usable.stream().anyMatch(StreamConnection::lacksWindow);
        pushedBackAt = lackedWindow ? loop.nanoTime() : pushedBackAt;
        return;
      }
      Call next = waiting.remove();
      next.endIfTooLateToSend(pushedBackAt);
      if (!next.isFinished()) {
        best.send(next);
      }
    }
    tellIfCleared();
  }

  private void tellIfCleared() {
    if (waiting.isEmpty() && !whenCleared.isEmpty()) {
      whenCleared.forEach(loop::execute);
      whenCleared.clear();
    }
  }

  /** A connection whose server has fallen silent is not usable. */
  private boolean isPushedBack() {
    return lackedWindow && !usable.isEmpty();
  }

  private void count(Call call) {
    long now = loop.nanoTime();
    if (now - spellBegan >= SPELL_NANOS) {
      callsInLastSpell = callsInSpell * SPELL_NANOS / (now - spellBegan);
      callsInSpell = 0;
      spellBegan = now;
    }
    callsInSpell += 1 + (call.request().body().length >> 10);
  }

  private long wanted() {
    return Math.min(MAX_FOR_SPEED, 1 + Math.max(callsInSpell, callsInLastSpell) / CALLS_IN_SPELL);
  }

  /** Among the oldest that have room, as many as are wanted. */
  private @Nullable StreamConnection leastBusy() {
    StreamConnection best = null;
    long left = wanted();
    for (StreamConnection connection : usable) {
      if (connection.hasRoom()
          && left-- > 0
          && (best == null || connection.calls() < best.calls())) {
        best = connection;
      }
    }
    return best;
  }

  private boolean isTimeToAskAgain() {
    return loop.nanoTime() - dialledAt >= ASK_AGAIN_NANOS;
  }

  private void dialIf(boolean needed) {
    if (needed && !dialling && !closed) {
      dialling = true;
      dialledAt = loop.nanoTime();
      server.dial(_ -> new ChannelHandler[0], this::opened, this::dialFailed);
    }
  }

  private void opened(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (closed
        || (tls != null && !ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol()))) {
      channel.close();
      notUnderstood();
    } else {
      all.add(new StreamConnection(loop, channel, settings, server, this));
    }
  }

  void dialFailed(Throwable failure) {
    dialling = false;
    lastDialFailed = true;
    while (usable.isEmpty() && !waiting.isEmpty()) {
      waiting.remove().fail(failure);
    }
    tellIfCleared();
  }

  /** The server answered the greeting in HTTP/2. */
  void greeted(StreamConnection connection) {
    dialling = false;
    lastDialFailed = false;
    speaksOnlySerial = false;
    usable.add(connection);
    loop.execute(this::serveWaiting);
  }

  /** The server answered the greeting in some other way. */
  void notUnderstood() {
    dialling = false;
    lastDialFailed = true;
    speaksOnlySerial = usable.isEmpty();
    while (speaksOnlySerial && !waiting.isEmpty()) {
      serial.submit(waiting.remove());
    }
    tellIfCleared();
  }

  /** A connection will take no more calls. */
  void retired(StreamConnection connection) {
    usable.remove(connection);
    loop.execute(this::serveWaiting);
  }

  void lost(StreamConnection connection) {
    all.remove(connection);
    retired(connection);
  }
}
