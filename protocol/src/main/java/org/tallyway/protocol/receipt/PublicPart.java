package org.tallyway.protocol.receipt;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.RecentPaths;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A leaf that the operator signed: all that demands and evidence carry. Every instance's path leads
 * to its header's root, so only the signature is left to check, once for each header.
 */
public final class PublicPart implements Wire {
  public static final String PREFIX = "tw1.";

  static final int MAX_PATH = 8;

  /** Room for a signed header and a well-formed leaf. */
  private static final int BYTES_BESIDES_PATH = 240;

  private final Signed<BatchHeader> batch;
  private final int index;
  private final Bytes leafBytes;
  private final List<Hash> path;

  private PublicPart(Signed<BatchHeader> batch, int index, Bytes leafBytes, List<Hash> path) {
    this.batch = batch;
    this.index = index;
    this.leafBytes = leafBytes;
    this.path = path;
  }

  /** For the signer: the part for one leaf of {@code tree}, whose root the header holds. */
  public static PublicPart of(
      Signed<BatchHeader> batch, int index, Bytes leafBytes, Subtrees tree) {
    return new PublicPart(
        batch, index, leafBytes, Merkle.inclusionPath(index, batch.message().count(), tree));
  }

  /** Reads {@code tw1.PUBLIC}. */
  public static PublicPart parse(String text) {
    require(
        text.startsWith(PREFIX),
        "a receipt starts with tw1., and one in a newer format needs a newer Tallyway");
    require(text.length() <= Receipt.MAX_CHARS, "the receipt is too long");
    require(
        text.indexOf('.', PREFIX.length()) < 0,
        "send only the receipt's public part, up to its second dot");
    return Decoder.parse(
        Bytes.fromBase64Url(text.substring(PREFIX.length())).array(), PublicPart::decode);
  }

  @Override
  public byte[] toBytes() {
    return new Encoder(BYTES_BESIDES_PATH + path.size() * Hash.BYTES)
        .u8(VERSION)
        .put(this)
        .toArray();
  }

  public String format() {
    return PREFIX + base64Url();
  }

  String base64Url() {
    return Bytes.wrap(toBytes()).base64Url();
  }

  public static PublicPart decode(Decoder in) {
    return decodeUnder(Signed.decode(in, BatchHeader::decode), in);
  }

  /** Reads what {@link #encodeWithoutBatch} wrote, so that many parts can share one header. */
  public static PublicPart decodeUnder(Signed<BatchHeader> batch, Decoder in) {
    int index = in.number(BatchHeader.MAX_COUNT - 1);
    Bytes leaf = in.bytes(WindowProof.MAX_LEAF_BYTES);
    return of(batch, index, leaf, in.list(MAX_PATH, Hash::decode));
  }

  /** Refuses unless the path leads from the leaf to the header's root. */
  public static PublicPart of(Signed<BatchHeader> batch, int index, Bytes leaf, List<Hash> path) {
    Hash root =
        RecentPaths.rootFromPath(Merkle.leaf(leaf.array()), index, batch.message().count(), path);
    require(root.equals(batch.message().root()), "the leaf is not in the signed batch");
    return new PublicPart(batch, index, leaf, path);
  }

  @Override
  public void encode(Encoder out) {
    encodeWithoutBatch(out.put(batch));
  }

  public void encodeWithoutBatch(Encoder out) {
    out.number(index).bytes(leafBytes).list(path);
  }

  public Signed<BatchHeader> batch() {
    return batch;
  }

  public BatchHeader header() {
    return batch.message();
  }

  public int lane() {
    return header().lane();
  }

  public long window() {
    return header().window();
  }

  /** The slot that the signature puts the leaf in. */
  public long slot() {
    return header().firstSlot() + index;
  }

  /** The bytes that were signed, which a crooked operator may have malformed. */
  public Bytes leafBytes() {
    return leafBytes;
  }

  /** The hashes from the leaf to the batch's root, leaf first. */
  public List<Hash> path() {
    return path;
  }

  /** Refuses a malformed leaf. */
  public Leaf leaf() {
    return Leaf.at(leafBytes, slot());
  }

  /** Cheap for all but the first part of a batch. */
  public boolean isSignedBy(PublicKey windowKey, Genesis genesis) {
    return VerifiedBatches.isSignedBy(batch, windowKey, genesis);
  }

  /** Refuses unless the key for this part's window signed it. */
  public void checkSignature(PublicKey windowKey, Genesis genesis) {
    require(
        isSignedBy(windowKey, genesis), "the receipt is not signed by this deployment's operator");
  }

  /** Parts are equal when they put the same leaf in the same slot, however they were signed. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PublicPart that
        && lane() == that.lane()
        && slot() == that.slot()
        && leafBytes.equals(that.leafBytes);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(slot()) + leafBytes.hashCode();
  }

  @Override
  public String toString() {
    return format();
  }
}
