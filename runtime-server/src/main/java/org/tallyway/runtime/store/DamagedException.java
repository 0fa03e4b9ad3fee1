package org.tallyway.runtime.store;

import org.jspecify.annotations.Nullable;

/** Stored bytes fail their checksum, or are missing. Repair them from a peer; never serve them. */
public class DamagedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedException(String what) {
    super(what);
  }

  public DamagedException(String what, @Nullable Throwable cause) {
    super(what, cause);
  }
}
