package org.tallyway.runtime.http;

import java.net.InetAddress;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The limits that a server's loops share. The public and token holders never share a budget. */
final class Admission {
  /** Callers share a fixed table of allowances, so that no crowd can make it grow. */
  private static final int ALLOWANCE_BITS = 14;

  /** An IPv6 caller usually holds a whole /64. */
  private static final int CALLER_ADDRESS_BYTES = 8;

  /** Bodies may take an eighth of the heap, since a parsed request is several times its bytes. */
  private static final long BUDGET_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 8, ListRequest.MAX_BYTES + (1 << 20), 256 << 20);

  /** The bytes of the requests and responses in hand. */
  static final class Budget {
    private final AtomicLong used = new AtomicLong();

    /** Counts bytes, and says whether that is still within the budget. */
    boolean take(long bytes) {
      return used.addAndGet(bytes) <= BUDGET_BYTES;
    }

    void giveBack(long bytes) {
      used.addAndGet(-bytes);
    }
  }

  private final Budget forPublic = new Budget();
  private final Budget forTokens = new Budget();
  private final long publicRequestsPerSecond;
  private final long multiplier = new SecureRandom().nextLong() | 1;
  private final AtomicReferenceArray<Allowance> allowances =
      new AtomicReferenceArray<>(1 << ALLOWANCE_BITS);
  private final Allowance ofLoopback;
  private volatile boolean leaving;
  private volatile boolean calledWhileLeaving;
  private volatile boolean draining;

  Admission(long publicRequestsPerSecond) {
    this.publicRequestsPerSecond = publicRequestsPerSecond;
    ofLoopback = new Allowance(publicRequestsPerSecond);
  }

  Budget budget(Routes.Access access) {
    return access == Routes.Access.PUBLIC ? forPublic : forTokens;
  }

  /**
   * All of loopback has one rate, or a proxy there would give each of its requests a new one. Its
   * connections are not counted together: a local cluster and its load hold thousands.
   */
  Allowance allowance(InetAddress caller) {
    if (caller.isLoopbackAddress()) {
      return ofLoopback.withOwnConnections();
    }
    var fresh = new Allowance(publicRequestsPerSecond);
    byte[] address = caller.getAddress();
    long prefix = 0;
    for (int i = 0; i < Math.min(address.length, CALLER_ADDRESS_BYTES); i++) {
      prefix = (prefix << Byte.SIZE) | Byte.toUnsignedLong(address[i]);
    }
    int slot = (int) ((prefix * multiplier) >>> (Long.SIZE - ALLOWANCE_BITS));
    return allowances.compareAndSet(slot, null, fresh) ? fresh : allowances.get(slot);
  }

  void startLeaving() {
    leaving = true;
  }

  boolean leaving() {
    return leaving;
  }

  void tokenHolderCalled() {
    if (leaving) {
      calledWhileLeaving = true;
    }
  }

  /** Whether a token holder has called since this was last asked. */
  boolean stillCalled() {
    boolean called = calledWhileLeaving;
    calledWhileLeaving = false;
    return called;
  }

  void startDraining() {
    draining = true;
  }

  boolean draining() {
    return draining;
  }

  long bytesInHand() {
    return forPublic.used.get() + forTokens.used.get();
  }
}
