package org.tallyway.runtime.http;

import io.netty.channel.ChannelFutureListener;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request's place on its connection, in either version of HTTP. Only its head may be read off
 * the loop.
 */
interface Turn {
  /**
   * What comes before an answer's body.
   *
   * @param toAnyOrigin whether any page may read it, so that the verifier works from a saved file
   */
  record Head(int status, Map<String, String> headers, boolean toAnyOrigin, boolean leaving) {
    /** A later header replaces an earlier one of its name. */
    void forEach(BiConsumer<String, String> header) {
      header.accept("x-content-type-options", "nosniff");
      if (toAnyOrigin) {
        header.accept("access-control-allow-origin", "*");
      }
      if (leaving) {
        header.accept(Response.LEAVING_HEADER, "1");
      }
      headers.forEach(header);
    }

    boolean allowsBody() {
      return status != 204 && status != 304;
    }
  }

  String method();

  /** The path and the query, as they were sent. */
  String target();

  @Nullable CharSequence firstHeader(CharSequence lowerCaseName);

  List<? extends CharSequence> headerLines(String lowerCaseName);

  /** Lets go of all of its head but the method and the target. */
  default void forgetHeaders() {}

  void enter(Phase next);

  /** Says whether a caller's share now pays for the request. */
  default void paid(boolean byShare) {}

  /** Keeps more bytes out of the caller's window, or fewer, if it has one. */
  default void hold(InFlightLimit limit, int moreBytes) {}

  /** Whether its connection has a window, and little is left of its share of this limit. */
  default boolean hasNearlyFilled(InFlightLimit limit) {
    return false;
  }

  boolean isClosed();

  void writeContinue();

  /**
   * Writes an answer or a piece of one. It leaves when the loop's turn ends.
   *
   * @param head null after the first piece
   * @param gone is told once the bytes have left, or never will
   */
  void write(@Nullable Head head, byte[] bytes, boolean last, ChannelFutureListener gone);

  /** Drops what is unsent, in a way that the client cannot take for a whole answer. */
  void breakOff();
}
