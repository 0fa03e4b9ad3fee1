package org.tallyway.archive;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.tallyway.archive.store.Excerpt;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.Directory;

/**
 * A second copy, in a file of its own, of what an archive needs to open and cannot work out again.
 *
 * @param number rises with each save
 */
record Spare(long number, Manifest manifest, List<Excerpt> excerpts) implements Wire {
  private static final String PREFIX = "spare-";
  private static final int MAX_EXCERPTS = 8;

  /** The newest that is whole. */
  static Optional<Spare> in(Directory directory) {
    return names(directory).reversed().stream()
        .flatMap(name -> read(directory, name).stream())
        .findFirst();
  }

  /** Blocks until it is durable, and is the only one. */
  void save(Directory directory) {
    String name = PREFIX + HexFormat.of().toHexDigits(number);
    if (names(directory).contains(name)) {
      directory.delete(name);
    }
    try (AppendFile file = directory.open(name)) {
      file.appendAll(List.of(toBytes()));
      file.sync();
    }
    names(directory).stream().filter(other -> !other.equals(name)).forEach(directory::delete);
  }

  @Override
  public void encode(Encoder out) {
    out.number(number).put(manifest).list(excerpts);
  }

  private static Spare decode(Decoder in) {
    return new Spare(in.number(), Manifest.decode(in), in.list(MAX_EXCERPTS, Excerpt::decode));
  }

  private static Optional<Spare> read(Directory directory, String name) {
    try (AppendFile file = directory.open(name)) {
      return Optional.of(Decoder.parse(file.read(0), Spare::decode));
    } catch (DamagedException tornOrDamaged) {
      return Optional.empty();
    }
  }

  private static List<String> names(Directory directory) {
    return directory.names().stream().filter(name -> name.startsWith(PREFIX)).toList();
  }
}
