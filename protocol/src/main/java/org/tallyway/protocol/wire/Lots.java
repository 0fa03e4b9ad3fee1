package org.tallyway.protocol.wire;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Cuts a list by its size in bytes, where no limit on its length would bound that. */
public final class Lots {
  /** A quarter of the largest command, which leaves room for whatever is put around a lot. */
  public static final int BYTES = 1 << 20;

  private Lots() {}

  /** The items in order, in lots of at most {@link #BYTES}. A larger item has a lot to itself. */
  public static <T> List<List<T>> of(Collection<T> items, BiConsumer<Encoder, T> writer) {
    List<List<T>> lots = new ArrayList<>();
    long room = 0;
    for (T item : items) {
      var out = new Encoder();
      writer.accept(out, item);
      if (lots.isEmpty() || out.size() > room) {
        lots.add(new ArrayList<>());
        room = BYTES;
      }
      lots.getLast().add(item);
      room -= out.size();
    }
    return lots;
  }

  public static <T extends Wire> List<List<T>> of(Collection<T> items) {
    return of(items, Encoder::put);
  }
}
