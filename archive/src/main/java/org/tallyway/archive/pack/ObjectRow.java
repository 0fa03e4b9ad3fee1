package org.tallyway.archive.pack;

import java.util.Locale;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.ObjectId;

/** The object that holds the windows from {@code firstWindow} up to but not {@code endWindow}. */
record ObjectRow(long firstWindow, long endWindow, long size, Hash hash) {
  static final int BYTES = 3 * Long.BYTES + Hash.BYTES;

  static String folderOf(int lane) {
    return "lane-" + lane + "/history";
  }

  static String nameOf(int lane, long firstWindow, long endWindow) {
    return String.format(Locale.ROOT, "%s/%010d-%010d", folderOf(lane), firstWindow, endWindow);
  }

  static ObjectRow parse(byte[] row) {
    var in = new Decoder(row);
    return new ObjectRow(in.i64(), in.i64(), in.i64(), Hash.decode(in));
  }

  byte[] toRow() {
    return new Encoder(BYTES).i64(firstWindow).i64(endWindow).i64(size).put(hash).toArray();
  }

  ObjectRow withHash(Hash other) {
    return new ObjectRow(firstWindow, endWindow, size, other);
  }

  ObjectId id(int lane) {
    return new ObjectId(nameOf(lane, firstWindow, endWindow), size, hash);
  }
}
