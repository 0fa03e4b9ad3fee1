package org.tallyway.replication;

/** A node's seat in its group: all that a role's core needs in order to get its replica. */
public interface Replication {
  /**
   * Starts this node's replica. Call it once, from any thread. The factory and the listener are
   * called on the loop, the factory possibly before this returns.
   */
  <R> Replica<R> open(StateMachine.Factory<R> machines, Replica.Listener listener);
}
