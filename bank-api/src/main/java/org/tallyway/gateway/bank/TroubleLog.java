package org.tallyway.gateway.bank;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Logs what goes wrong with one bank: each kind of trouble at once, then every ten seconds. */
public final class TroubleLog {
  private static final System.Logger LOG = System.getLogger(TroubleLog.class.getName());
  private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int KINDS_IN_QUIET = 8;

  private final String bank;
  private final Set<String> logged = new HashSet<>();
  private long quietSince;

  public TroubleLog(String bank) {
    this.bank = bank;
  }

  /** {@code trouble} completes a sentence that begins with the bank's name. */
  public void note(String trouble, long now) {
    if (logged.isEmpty() || now - quietSince >= QUIET_NANOS) {
      quietSince = now;
      logged.clear();
    }
    if (logged.size() < KINDS_IN_QUIET && logged.add(trouble)) {
      LOG.log(Level.WARNING, bank + " " + trouble.replaceAll("[\\p{C}\\p{Z}]+", " ") + ".");
    }
  }
}
