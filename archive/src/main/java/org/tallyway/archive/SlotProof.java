package org.tallyway.archive;

import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bytes;

/**
 * One slot's RFC 6962 proof in the lane's whole tree, for tools that know nothing of windows.
 *
 * @param path leaf first
 * @param checkpoint the board's signed note for {@code treeSize}
 */
public record SlotProof(Bytes leaf, List<Hash> path, long treeSize, String checkpoint) {}
