package org.tallyway.log.ref;

import java.util.List;
import java.util.Optional;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.DatedChange;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What one decision's lane knows of its past. Each is 0 if there is no such thing.
 *
 * @param settledMinor the excess for which a person last resumed it
 * @param changedAtMs when its outcome, or the part that came back, last changed
 * @param resumedAtMs when a listing last ended while it stood paid as before
 * @param executedAtMs when it was executed
 * @param stoodFromMs the same, or when a return of all of it was last undone
 */
public record Past(
    long settledMinor, long changedAtMs, long resumedAtMs, long executedAtMs, long stoodFromMs)
    implements Wire {
  public static final Past NONE = new Past(0, 0, 0, 0, 0);

  public static Past of(long settledMinor, List<DatedChange> events) {
    long changedAtMs = 0;
    long resumedAtMs = 0;
    long executedAtMs = 0;
    long stoodFromMs = 0;
    Change before = null;
    for (DatedChange event : events) {
      Change now = event.change();
      if (before == null
          || before.outcome() != now.outcome()
          || before.remarks().returnedMinor() != now.remarks().returnedMinor()) {
        changedAtMs = event.utcMs();
      } else if (now.outcome() == PaymentOutcome.PAID
          && now.remarks().equals(before.remarks().with(Optional.empty()))) {
        resumedAtMs = event.utcMs();
      }
      if (now.outcome().isCarriedOut() && (before == null || !before.outcome().isCarriedOut())) {
        stoodFromMs = event.utcMs();
        executedAtMs = executedAtMs == 0 ? stoodFromMs : executedAtMs;
      }
      before = now;
    }
    return new Past(settledMinor, changedAtMs, resumedAtMs, executedAtMs, stoodFromMs);
  }

  public static Past decode(Decoder in) {
    return new Past(in.number(), in.number(), in.number(), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(settledMinor)
        .number(changedAtMs)
        .number(resumedAtMs)
        .number(executedAtMs)
        .number(stoodFromMs);
  }
}
