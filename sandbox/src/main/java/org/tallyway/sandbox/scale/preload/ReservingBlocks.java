package org.tallyway.sandbox.scale.preload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** The hash of each block that reserved preloaded windows, by how many were reserved before it. */
public record ReservingBlocks(NavigableMap<Long, Hash> hashes) {
  private static final String FILE = SeededLog.FOLDER + "/blocks";

  public static ReservingBlocks open(Path directory) throws IOException {
    var hashes = new TreeMap<Long, Hash>();
    for (var in = new Decoder(Files.readAllBytes(directory.resolve(FILE))); in.remaining() > 0; ) {
      hashes.put(in.number(), Hash.decode(in));
    }
    return new ReservingBlocks(hashes);
  }

  public Hash hashFor(History history, int lane, long window) {
    return requireNonNull(hashes.floorEntry(lane * history.windows() + window)).getValue();
  }

  void save(Path directory) throws IOException {
    var out = new Encoder();
    hashes.forEach((window, hash) -> out.number(window).put(hash));
    Files.write(directory.resolve(FILE), out.toArray());
  }
}
