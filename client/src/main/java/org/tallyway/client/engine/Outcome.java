package org.tallyway.client.engine;

/**
 * How one decision or payment ended, after every retry that time allowed. Unless it is a final
 * answer, sending the same item again is safe, and is the way to find out more.
 *
 * @param <R> what the server says about an item
 */
public sealed interface Outcome<R> {
  /**
   * The server's last word. If that says that nothing was done, no earlier attempt did anything
   * either.
   */
  record Answered<R>(R result) implements Outcome<R> {}

  /** No server took the item, so this call did nothing. An earlier call for it may have. */
  record NotSent<R>(String detail) implements Outcome<R> {
    static final String OVERLOADED =
        "Its lane is overloaded, and its queue in this client is full. Send it again later.";

    /** Whether it was refused at once, since its lane's queue was full. */
    public boolean isOverloaded() {
      return detail.equals(OVERLOADED);
    }
  }

  /** An attempt may have taken effect, and no later one settled the matter. */
  record Unknown<R>(String detail) implements Outcome<R> {}

  /** The answer is not what an honest server would give. Keep it: it may be evidence. */
  record Unverified<R>(R result, String detail) implements Outcome<R> {}
}
