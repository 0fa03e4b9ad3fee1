package org.tallyway.archive.pack;

import java.util.concurrent.CompletableFuture;

/** As {@link NotFetched}, for an object of another owner, which has begun to fetch it. */
public final class BeingFetched extends RuntimeException {
  private static final long serialVersionUID = 1;

  final transient CompletableFuture<Boolean> arrived;

  /** The future says whether the read can succeed now, and never fails. */
  public BeingFetched(CompletableFuture<Boolean> arrived) {
    super("That object is not on this node's disk.", null, false, false);
    this.arrived = arrived;
  }
}
