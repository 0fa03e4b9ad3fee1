package org.tallyway.runtime.http;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Trust;

/**
 * The passes that a server has checked. A check is slow, so it is done on a thread of its own, in
 * turns, and the holder counts as the public until it is done. Any thread may ask.
 */
public final class Passes {
  /** For a server that belongs to no deployment. */
  static final Recogniser NONE = (_, _, _) -> Optional.empty();

  /** A holder can make any number of passes, and must not push out another party's. */
  private static final int MAX_FOR_EACH_REQUESTER = 2048;

  /** Says who holds a pass, if that is known by now. */
  public interface Recogniser {
    Optional<Requester> recognise(String header, Requester sender, Loop clock);
  }

  private record Checked(Requester holder, long expiresUtcMillis, Trust under) {}

  private final String server;
  private final Supplier<Trust> trust;
  private final RequestQueue checks;
  private final Map<String, Checked> checked = new ConcurrentHashMap<>();
  private final Set<String> beingChecked = ConcurrentHashMap.newKeySet();
  private final Map<Requester, Queue<String>> oldestFirst = new HashMap<>();

  public Passes(String server, Supplier<Trust> trust, Executor thread) {
    this.server = server;
    this.trust = trust;
    checks = new RequestQueue(thread, 1);
  }

  /**
   * See {@link Recogniser}. It never blocks. A new trust file may retire a certificate, so it voids
   * every check.
   */
  @SuppressWarnings("ReferenceEquality")
  public Optional<Requester> recognise(String header, Requester sender, Loop clock) {
    Checked known = checked.get(header);
    if (known != null && known.under() == trust.get()) {
      return clock.utcMillis() < known.expiresUtcMillis()
          ? Optional.of(known.holder())
          : Optional.empty();
    }
    if (beingChecked.add(header)) {
      try {
        RequestQueue.Place place =
            checks.enter(
                sender.name(),
                header.length(),
                clock,
                () -> false,
                () -> beingChecked.remove(header));
        place.execute(
            () -> {
              Trust now = trust.get();
              Pass.check(header, now, server).ifPresent(pass -> remember(header, pass, now));
              beingChecked.remove(header);
              place.leave();
            });
      } catch (Problem senderHasItsShare) {
        beingChecked.remove(header);
      }
    }
    return Optional.empty();
  }

  private synchronized void remember(String header, Pass pass, Trust under) {
    Requester holder = Requester.of(pass.holder());
    Queue<String> its = oldestFirst.computeIfAbsent(holder, _ -> new ArrayDeque<>());
    if (checked.put(header, new Checked(holder, pass.expiresUtcMillis(), under)) == null) {
      its.add(header);
    }
    if (its.size() > MAX_FOR_EACH_REQUESTER) {
      checked.remove(its.remove());
    }
  }
}
