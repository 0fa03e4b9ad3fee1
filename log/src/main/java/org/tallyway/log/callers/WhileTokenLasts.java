package org.tallyway.log.callers;

import java.util.function.Consumer;
import org.tallyway.client.control.LogControls;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.RouteTable;
import org.tallyway.runtime.http.Routes;

/**
 * Checks a named caller's token again before each piece of an answer, since a call may wait for a
 * minute.
 */
record WhileTokenLasts(Routes server, NamedCallers callers) implements Routes {
  @Override
  public void add(String method, String path, Access access, Consumer<Exchange> handler) {
    // An answer to DELETE only repeats the name in its path, which may be the token's own.
    server.add(
        method,
        path,
        access,
        method.equals("DELETE") ? handler : call -> handler.accept(checked(method, call)));
  }

  private Exchange checked(String method, Exchange call) {
    if (call.caller().equals(Caller.OPERATOR) || call.caller().equals(Caller.ANYONE)) {
      return call;
    }
    String secret = RouteTable.tokenIn(call.header("authorization"));
    return call.amending(
        answer -> {
          try {
            return callers.find(secret).map(_ -> answer).orElseThrow(RouteTable::unauthorized);
          } catch (Problem refusal) {
            return (method.equals("GET") ? refusal : mayHaveHappened()).response();
          }
        });
  }

  private static Problem mayHaveHappened() {
    return new Problem(
        503,
        LogControls.UNKNOWN,
        "The request may have taken effect, but its token has ended meanwhile, or cannot be checked. Send it again with a valid one.");
  }
}
