package org.tallyway.log.callers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.http.Scope;

/**
 * Routes whose answers give a receipt's private part only to callers who may pay. It is cut from
 * the JSON on its way out, so that no route can forget to.
 */
record WithoutPayableReceipts(Routes server) implements Routes {
  /** In JSON, and only there, a user's text has each quote escaped, so it never matches. */
  private static final Pattern RECEIPT = Pattern.compile("(?<=\"receipt\":\")[^\"\\\\]+");

  @Override
  public void add(String method, String path, Access access, Consumer<Exchange> handler) {
    boolean open = access == Access.PUBLIC || access == Access.PROBE;
    server.add(
        method,
        path,
        access,
        open
            ? handler
            : call ->
                handler.accept(
                    call.caller().has(Scope.PAY)
                        ? call
                        : call.amending(WithoutPayableReceipts::cut)));
  }

  private static Response cut(Response answer) {
    String type = answer.header("content-type");
    if (type != null && !type.contains("json")) {
      return answer;
    }
    String body =
        RECEIPT
            .matcher(new String(answer.body(), ISO_8859_1))
            .replaceAll(
                receipt -> Matcher.quoteReplacement(Receipt.withoutPrivatePart(receipt.group())));
    return new Response(answer.status(), answer.headers(), body.getBytes(ISO_8859_1));
  }
}
