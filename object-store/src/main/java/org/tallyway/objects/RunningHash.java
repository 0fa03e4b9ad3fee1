package org.tallyway.objects;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.ObjectId;

/** Works out an object's id from its bytes, piece by piece. */
public final class RunningHash {
  private final MessageDigest digest;
  private long size;

  public RunningHash() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public void add(byte[] bytes, int offset, int length) {
    digest.update(bytes, offset, length);
    size += length;
  }

  public long size() {
    return size;
  }

  /** Call it once. */
  public ObjectId finish(String name) {
    return new ObjectId(name, size, Hash.of(digest.digest()));
  }
}
