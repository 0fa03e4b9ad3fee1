package org.tallyway.client.board.wire;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** How one type is written and read. */
public record Codec<T>(BiConsumer<Encoder, T> write, Function<Decoder, T> read) {
  public static final Codec<Boolean> FLAG = new Codec<>(Encoder::bool, Decoder::bool);

  public static <T extends Wire> Codec<T> of(Function<Decoder, T> read) {
    return new Codec<>(Encoder::put, read);
  }

  public Codec<List<T>> list(int maxItems) {
    return new Codec<>((out, items) -> out.list(items, write), in -> in.list(maxItems, read));
  }

  /** The format version, then the value. */
  public byte[] toBytes(T value) {
    Wire versioned = out -> write.accept(out, value);
    return versioned.toBytes();
  }

  public T parse(byte[] bytes) {
    return Decoder.parse(bytes, read);
  }
}
