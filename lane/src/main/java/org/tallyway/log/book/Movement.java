package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The last stretches of time in which a leader saw one bank take queued payouts, oldest first. */
public record Movement(List<Stretch> stretches) implements Wire {
  public static final Movement NONE = new Movement(List.of());

  /** For the turns of release 0.3.0, which recorded no pauses. */
  static final Movement UNBROKEN = new Movement(List.of(new Stretch(0, Decoder.MAX_NUMBER)));

  /** More than there can be pauses between two turns. */
  private static final int KEPT = 64;

  public record Stretch(long fromUtcMs, long toUtcMs) {}

  /** With one more moment, which goes on from the last if it comes within {@code pauseMs}. */
  public Movement at(long utcMs, long pauseMs) {
    List<Stretch> all = new ArrayList<>(before(utcMs + 1).stretches);
    boolean goesOn = !all.isEmpty() && utcMs - all.getLast().toUtcMs <= pauseMs;
    long from = goesOn ? all.removeLast().fromUtcMs : utcMs;
    all.add(new Stretch(from, utcMs));
    return new Movement(List.copyOf(all.subList(Math.max(0, all.size() - KEPT), all.size())));
  }

  public Movement before(long utcMs) {
    return new Movement(
        stretches.stream()
            .filter(each -> each.fromUtcMs < utcMs)
            .map(each -> new Stretch(each.fromUtcMs, Math.min(each.toUtcMs, utcMs)))
            .toList());
  }

  /** For how long it has moved since then. */
  long msSince(long utcMs) {
    long sum = 0;
    for (Stretch each : stretches) {
      sum += Math.max(0, each.toUtcMs - Math.max(each.fromUtcMs, utcMs));
    }
    return sum;
  }

  public static Movement decode(Decoder in) {
    return new Movement(in.list(KEPT, from -> new Stretch(from.number(), from.number())));
  }

  @Override
  public void encode(Encoder out) {
    out.list(stretches, (to, each) -> to.number(each.fromUtcMs).number(each.toUtcMs));
  }
}
