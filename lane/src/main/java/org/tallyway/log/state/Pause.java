package org.tallyway.log.state;

/** Whose pause a lane is in. These are stored by their position. */
public enum Pause {
  NONE,

  /** Only the operator ends it. */
  BY_OPERATOR,

  /** Set while machines are shut down, and ended when they are up. The operator's outranks it. */
  FOR_SHUTDOWN;

  /** This pause, after a shutdown has begun or ended. */
  Pause withShutdown(boolean begun) {
    if (this == BY_OPERATOR) {
      return this;
    }
    return begun ? FOR_SHUTDOWN : NONE;
  }
}
