package org.tallyway.protocol.receipt;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A list of receipts in a third of their text's bytes. Neighbours are mostly of one signed batch,
 * so each leaves out the header, and the upper part of the path, that it shares with the one
 * before.
 */
public final class ReceiptFrame {
  private static final int USUAL_BYTES = 340;

  private ReceiptFrame() {}

  /** Copies bytes and checks no hash. It refuses only a text that has not a receipt's form. */
  public static byte[] pack(List<String> receipts) {
    var out =
        new Encoder(USUAL_BYTES * (receipts.size() + 1)).u8(Wire.VERSION).number(receipts.size());
    byte[] before = {};
    int headerBytes = 0;
    int pathBefore = 0;
    for (String text : receipts) {
      int dot = text.indexOf('.', PublicPart.PREFIX.length());
      require(
          text.startsWith(PublicPart.PREFIX) && dot > 0,
          "a receipt has the form tw1.PUBLIC.PRIVATE");
      byte[] part = Bytes.fromBase64Url(text.substring(PublicPart.PREFIX.length(), dot)).array();
      boolean sameBatch = headerBytes > 0 && Arrays.mismatch(part, before) >= headerBytes;
      out.bool(sameBatch);
      if (!sameBatch) {
        headerBytes = headerBytesOf(part);
        pathBefore = 0;
        out.raw(part, 1, headerBytes - 1);
      }
      var in = new Decoder(part, headerBytes, part.length - headerBytes);
      out.number(in.number()).bytes(in.bytes(WindowProof.MAX_LEAF_BYTES));
      int path = in.number(PublicPart.MAX_PATH);
      require(in.remaining() == path * Hash.BYTES, "the receipt's path is cut short");
      int shared = sharedHashes(part, before, Math.min(path, pathBefore));
      out.number(path - shared)
          .raw(part, part.length - in.remaining(), (path - shared) * Hash.BYTES);
      byte[] body = Bytes.fromBase64Url(text.substring(dot + 1)).array();
      require(
          body.length > 0 && body[0] == Wire.VERSION,
          "the receipt's private part is of another version");
      out.number(shared).raw(body, 1, body.length - 1);
      before = part;
      pathBefore = path;
    }
    return out.toArray();
  }

  /**
   * Checks all that {@link Receipt#parse} does, and refuses the whole frame for one bad receipt.
   */
  public static List<Receipt> unpack(byte[] frame, int maxReceipts) {
    return Decoder.parse(
        frame,
        in -> {
          int count = in.number(maxReceipts);
          List<Receipt> receipts = new ArrayList<>(count);
          while (receipts.size() < count) {
            PublicPart part =
                readPart(in, receipts.isEmpty() ? null : receipts.getLast().publicPart());
            receipts.add(new Receipt(part, KeyedBody.decode(in)));
          }
          return receipts;
        });
  }

  private static PublicPart readPart(Decoder in, @Nullable PublicPart last) {
    PublicPart before = in.bool() ? last : null;
    Signed<BatchHeader> batch =
        before == null ? Signed.decode(in, BatchHeader::decode) : before.batch();
    List<Hash> pathBefore = before == null ? List.of() : before.path();
    int index = in.number(BatchHeader.MAX_COUNT - 1);
    Bytes leaf = in.bytes(WindowProof.MAX_LEAF_BYTES);
    List<Hash> path = new ArrayList<>(PublicPart.MAX_PATH);
    for (int own = in.number(PublicPart.MAX_PATH); own > 0; own--) {
      path.add(Hash.decode(in));
    }
    for (int shared = in.number(pathBefore.size()); shared > 0; shared--) {
      path.add(pathBefore.get(pathBefore.size() - shared));
    }
    return PublicPart.of(batch, index, leaf, path);
  }

  /** With the version byte before it. */
  private static int headerBytesOf(byte[] part) {
    var in = new Decoder(part);
    require(in.u8() == Wire.VERSION, "the receipt is of another version");
    var _ = Signed.decode(in, BatchHeader::decode);
    return part.length - in.remaining();
  }

  /** A path ends a public part, with the hash nearest the root last. */
  private static int sharedHashes(byte[] one, byte[] other, int most) {
    int shared = 0;
    while (shared < most) {
      int back = (shared + 1) * Hash.BYTES;
      if (!Arrays.equals(
          one,
          one.length - back,
          one.length - back + Hash.BYTES,
          other,
          other.length - back,
          other.length - back + Hash.BYTES)) {
        break;
      }
      shared++;
    }
    return shared;
  }
}
