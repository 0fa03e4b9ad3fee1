package org.tallyway.ledger.rules;

import java.util.List;
import java.util.function.LongSupplier;
import org.tallyway.ledger.store.ClaimStore;
import org.tallyway.ledger.store.Earmarks;
import org.tallyway.ledger.store.StoredSlot;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.spend.Earmark;
import org.tallyway.spend.LedgerRule;

/**
 * Replays the earmarks of releases 0.2.0 and 0.2.1, whose leaders granted one before a quorum had
 * its claim. Nothing makes new ones.
 *
 * <p>While such a leader's entries follow on without a gap, an earmark that still stands was not
 * granted. After a gap, or at the upgrade, any of them may have been. Each then becomes an
 * <em>orphan</em>: a held claim that only the bank's word can end.
 */
public final class Earmarking {
  /**
   * Began each entry while there were earmarks.
   *
   * @param previous the {@code next} of the entry that this leader submitted before
   */
  public record Link(long previous, long next) implements Wire {
    public static Link decode(Decoder in) {
      return new Link(in.i64(), in.i64());
    }

    @Override
    public void encode(Encoder out) {
      out.i64(previous).i64(next);
    }
  }

  private final ClaimStore store;
  private final Earmarks earmarks;
  private final LongSupplier nanoTime;

  public Earmarking(ClaimStore store, LongSupplier nanoTime) {
    this.store = store;
    this.nanoTime = nanoTime;
    earmarks = store.earmarks();
  }

  public void follow(Link link) {
    if (LedgerRule.mayHaveLostAClaim(earmarks.link(), link.previous())) {
      orphanAll();
    }
    earmarks.link(link.next());
  }

  public void add(List<Earmark> wanted) {
    for (Earmark earmark : wanted) {
      if (LedgerRule.mayEarmark(at(earmark))) {
        earmarks.add(earmark);
      }
    }
  }

  public void withdraw(List<SlotId> slots) {
    slots.forEach(earmarks::remove);
  }

  public void orphanAll() {
    for (Earmark earmark : List.copyOf(earmarks.all())) {
      LedgerRule.orphan(at(earmark), earmark);
    }
  }

  private StoredSlot at(Earmark earmark) {
    return new StoredSlot(store, earmark.slot(), nanoTime.getAsLong());
  }
}
