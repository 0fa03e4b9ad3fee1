package org.tallyway.runtime.http;

/** How an HTTP request ended. */
public sealed interface HttpResult {
  /** The server answered, with any status. */
  record Answered(Response response) implements HttpResult {}

  /** No byte of the request left, and none ever will. */
  record NotSent(String why) implements HttpResult {
    public static final String PUSHED_BACK = "it is overloaded, and took no more requests in time";

    /** Whether the server was there, but its flow control kept the request out. */
    public boolean wasPushedBack() {
      return why.endsWith(PUSHED_BACK);
    }
  }

  /** The request may have arrived, and no whole answer came. */
  record Unknown(String why) implements HttpResult {}
}
