package org.tallyway.archive.window;

import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.wire.Bytes;

/** The bytes in a slot, whether well formed or not, and where their entry is stored. */
public record StoredLeaf(long slot, Bytes bytes, long position) {
  public long link() {
    return StoredEntry.linkTo(position);
  }
}
