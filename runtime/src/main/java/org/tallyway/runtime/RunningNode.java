package org.tallyway.runtime;

/** A node that has started. */
public interface RunningNode extends AutoCloseable {
  /**
   * Stops in good order: hands over leadership, persists and closes its stores. It blocks, so call
   * it from no loop. The node's {@code NodeContext} is closed afterwards by whoever opened it.
   */
  @Override
  void close();
}
