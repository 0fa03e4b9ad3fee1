package org.tallyway.runtime.http;

/** How an HTTP request ended. */
public sealed interface HttpResult {
  /** The server answered, with any status. */
  record Answered(Response response) implements HttpResult {}

  /** No byte of the request left, and none ever will. */
  record NotSent(String why) implements HttpResult {}

  /** The request may have arrived, and no whole answer came. */
  record Unknown(String why) implements HttpResult {}
}
