package org.tallyway.log.book;

import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Where the decisions of older releases end in a lane. Their reservations may lack some followers.
 * The mark is kept as the reservations of no decision, so only the first counts.
 */
public final class OlderSlots {
  private static final long KEY = -1;

  private OlderSlots() {}

  public static StoredReservations mark(long nextSlot) {
    Wire content = out -> out.number(nextSlot);
    return new StoredReservations(KEY, 1, Bytes.wrap(content.toBytes()));
  }

  public static boolean isMarked(StoredBook book) {
    return book.reservations(KEY).exists();
  }

  public static long end(StoredBook book) {
    StoredReservations mark = book.reservations(KEY);
    return Math.max(
        book.reservingFrom(),
        mark.exists() ? Decoder.parse(mark.content().array(), Decoder::number) : 0L);
  }
}
