package org.tallyway.protocol.complaint;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.archive.EntryPage;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A page of a window as the board's parties hold it. Anyone may deliver, so a window has only one
 * cut: pages that overlap could fill a disk.
 */
public record Parcel(long firstSlot, EntryPage page) implements Wire {
  public static final int ENTRIES = 1024;

  public static Parcel decode(Decoder in) {
    return new Parcel(in.number(), EntryPage.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(firstSlot).put(page);
  }

  /** Where the parcel with this slot begins. */
  public static long startOf(long slot) {
    return slot - slot % ENTRIES;
  }

  /** How many entries the window's parcel from this slot has. */
  public static int sizeAt(long firstSlot, WindowRecord window) {
    return Math.clamp(window.used() - (long) Windows.indexOf(firstSlot), 0, ENTRIES);
  }

  /** Where the parcel after that one begins, or else the next window. */
  public static long after(long firstSlot, WindowRecord window) {
    return Windows.indexOf(firstSlot) + ENTRIES < window.used()
        ? firstSlot + ENTRIES
        : Windows.firstSlot(window.window() + 1);
  }

  /** Refuses all but a whole parcel of that sealed window. */
  public void check(WindowRecord window) {
    require(
        Windows.windowOf(firstSlot) == window.window()
            && firstSlot == startOf(firstSlot)
            && page.bodies().size() == sizeAt(firstSlot, window),
        "the page is not a whole parcel");
    page.check(window, Windows.indexOf(firstSlot));
  }
}
