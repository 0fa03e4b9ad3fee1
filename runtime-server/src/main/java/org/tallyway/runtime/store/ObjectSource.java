package org.tallyway.runtime.store;

import java.util.concurrent.CompletableFuture;

/** A place beyond this node from which objects can be read. Nothing that it says is trusted. */
public interface ObjectSource {
  /** For messages and metrics, so it holds no secret. */
  String name();

  /**
   * Reads a range that lies within the object. Any thread may call, and none is blocked. The future
   * never fails. It may complete on any thread, or never.
   */
  CompletableFuture<ObjectRead<byte[]>> get(ObjectId id, long offset, int length);
}
