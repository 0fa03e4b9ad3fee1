package org.tallyway.ledger.store;

import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Which pages still need attention: those that no watch has checked, and those with held claims. It
 * grows with the audit's lag and with the payments in doubt, and not with history.
 */
final class OpenPages {
  /**
   * The held claims of a page when it was last written.
   *
   * @param lastGrantAt no claim in it was granted later
   */
  record Held(List<String> banks, int count, long lastGrantAt) {}

  final NavigableSet<Run> unchecked = new TreeSet<>();
  final NavigableMap<Run, Held> held = new TreeMap<>();

  OpenPages(KeyValue store, long now) {
    store.scan(
        Keys.OPEN.first(),
        Keys.OPEN.end(),
        (key, note) -> Decoder.parse(note, in -> read(Keys.runOf(key), in, now)));
  }

  /** Notes what a page holds as it is written. */
  void note(Page page, long now, Batch batch) {
    var named = new HashSet<String>();
    var grants = new LongSummaryStatistics();
    page.forEachHeld(
        (_, claim) -> {
          named.add(claim.bank());
          grants.accept(claim.grantedAt() - now);
        });
    List<String> banks = named.stream().sorted().toList();
    int count = (int) grants.getCount();
    Run run = page.run();
    if (count == 0) {
      held.remove(run);
    } else {
      held.put(run, new Held(banks, count, now + grants.getMax()));
    }
    if (count == 0 && !unchecked.contains(run)) {
      batch.delete(Keys.OPEN.of(run));
    } else {
      var out = new Encoder().u8(Wire.VERSION).bool(unchecked.contains(run)).number(count);
      batch.put(Keys.OPEN.of(run), out.list(banks, Encoder::text).toArray());
    }
  }

  private boolean read(Run run, Decoder in, long now) {
    if (in.bool()) {
      unchecked.add(run);
    }
    int count = in.number(Run.SLOTS);
    List<String> banks = in.list(Run.SLOTS, from -> from.text(Genesis.MAX_NAME_BYTES));
    if (count > 0) {
      held.put(run, new Held(banks, count, now));
    }
    return true;
  }
}
