package org.tallyway.watch.audit;

import java.util.Optional;
import org.tallyway.archive.Notes;
import org.tallyway.protocol.window.Vouch;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.DamagedException;

/**
 * The suspects that wait for a place, oldest first. An operator can plant more cases that cost it
 * nothing than memory holds, so they are in the archive's notes, and only the ends are here. No
 * number is used again, since a crash takes the ends back and leaves the notes.
 */
final class WaitingSuspects implements Wire {
  private long first = 1;
  private long end = 1;

  /** Takes in the window of each one that waits. */
  private Vouch.Span windows = new Vouch.Span(0, 0);

  static WaitingSuspects decode(Decoder in) {
    var waiting = new WaitingSuspects();
    waiting.first = in.number();
    waiting.end = in.number();
    waiting.windows = Vouch.Span.decode(in);
    return waiting;
  }

  @Override
  public void encode(Encoder out) {
    out.number(first).number(end).put(windows);
  }

  boolean wasEverUsed() {
    return end > 1;
  }

  Optional<Vouch.Span> windows() {
    return Optional.of(windows).filter(_ -> first < end);
  }

  void add(Suspect suspect, Notes notes) {
    long window = suspect.window();
    windows =
        windows()
            .map(old -> new Vouch.Span(Math.min(old.first(), window), Math.max(old.last(), window)))
            .orElse(new Vouch.Span(window, window));
    notes.put(end++, suspect.toBytes());
  }

  Optional<Suspect> oldest(Notes notes) {
    return windows()
        .map(_ -> notes.get(first).orElseThrow(() -> new DamagedException("A suspect is lost.")))
        .map(stored -> Decoder.parse(stored, Suspect::decode));
  }

  void removeOldest() {
    first++;
  }
}
