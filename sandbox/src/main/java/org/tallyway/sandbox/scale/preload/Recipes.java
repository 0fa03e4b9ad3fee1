package org.tallyway.sandbox.scale.preload;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.ObjectId;

/** What a test store needs in order to make a preloaded lane's objects again: 4 bytes a window. */
record Recipes(Positions positions, List<Recipe> objects) implements Wire {
  private static final String FILE = "recipes";

  /** What an object's pieces are. */
  enum Piece {
    WINDOW,
    VOLUME_OF_IDS
  }

  /**
   * @param lastByte is what a node asks for to see that the object is there
   * @param ends where each piece ends in the object
   */
  record Recipe(ObjectId id, int lastByte, Piece piece, long firstPiece, List<Integer> ends)
      implements Wire {

    static Recipe decode(Decoder in) {
      return new Recipe(
          ObjectId.decode(in),
          in.u8(),
          in.choice(Piece.values()),
          in.number(),
          in.list(Integer.MAX_VALUE, Decoder::i32));
    }

    @Override
    public void encode(Encoder out) {
      out.put(id).u8(lastByte).choice(piece).number(firstPiece).list(ends, Encoder::i32);
    }

    /** A range of the object, from the pieces that it touches. */
    byte[] range(int offset, int length, LongFunction<byte[]> pieces) {
      if (offset == id.size() - 1) {
        return new byte[] {(byte) lastByte};
      }
      ByteBuffer out = ByteBuffer.allocate(length);
      for (int at = (int) Bisection.first(ends.size(), i -> ends.get((int) i) > offset);
          out.hasRemaining();
          at++) {
        byte[] bytes = pieces.apply(firstPiece + at);
        int left = ends.get(at) - offset - out.position();
        out.put(bytes, bytes.length - left, Math.min(left, out.remaining()));
      }
      return out.array();
    }
  }

  /** Those of each lane, by its number. */
  static List<Recipes> open(Path folder) throws IOException {
    List<Recipes> lanes = new ArrayList<>();
    for (var in = new Decoder(Files.readAllBytes(folder.resolve(FILE))); in.remaining() > 0; ) {
      lanes.add(new Recipes(Positions.decode(in), in.list(Integer.MAX_VALUE, Recipe::decode)));
    }
    return lanes;
  }

  static void save(List<Recipes> lanes, Path folder) throws IOException {
    var out = new Encoder();
    lanes.forEach(out::put);
    Files.write(folder.resolve(FILE), out.toArray());
  }

  @Override
  public void encode(Encoder out) {
    out.put(positions).list(objects);
  }
}
