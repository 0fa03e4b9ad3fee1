package org.tallyway.sandbox.cluster;

/** The local cluster did not get where it was asked to. The message says what to do next. */
public final class ClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ClusterException(String problem, String next) {
    super(problem + ". " + next);
  }
}
