package org.tallyway.runtime.http;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** One request, and the way to answer it. Any thread may use it. */
public interface Exchange {
  /** The loop that the connection lives on. */
  Loop loop();

  /** The caller's IP address. */
  String remoteAddress();

  /** Whose token it bore. */
  default Caller caller() {
    return Caller.ANYONE;
  }

  /** Whose share pays for this request. */
  default Requester requester() {
    return new Requester(remoteAddress(), false);
  }

  /** The same text for all requests to one route. */
  default String routeName() {
    return "";
  }

  /**
   * Pays for an answer of about this size before it is built, or throws the 429. An answer that was
   * not paid for is charged as it is sent, and dropped if its caller cannot afford it.
   */
  default void reserve(long answerBytes) {}

  /** Whether the caller has gone, so that nobody will read the answer. One must still be given. */
  default boolean isAbandoned() {
    return false;
  }

  /**
   * Says that the handler has a queue of its own that bounds its work. Otherwise a token holder's
   * request keeps one of its route's few places until it is answered.
   */
  default void leaveDoor() {}

  /**
   * Makes the caller wait with further requests while too many such as this have yet to be {@link
   * #passedOn}. Over HTTP/2, this one's bytes stay out of the connection's window. A caller that
   * has no window, or evades it, gets the 429 that this throws. Call it in the handler.
   */
  default void pushBack(boolean instant) {}

  /**
   * Whether this instant request has probably queued at its caller: it says so, or it came when its
   * connection's window was nearly used up.
   */
  default boolean wasHeldBack() {
    return header(Request.BACKLOG_HEADER) != null;
  }

  /** Its server's, if that has one. */
  default Optional<InstantWindow> instantWindow() {
    return Optional.empty();
  }

  /**
   * The request now waits only for others, such as a bank. An answer says the same. Its headers may
   * be gone afterwards.
   */
  default void passedOn() {}

  /** The request's body; empty if it has none. */
  byte[] body();

  /** A parameter of the route's path, or else of the query. */
  @Nullable String parameter(String name);

  /** The names of the query's parameters, each as often as it is given. */
  default List<String> queryNames() {
    return List.of();
  }

  /** Throws a 400 if the query has any other parameter, or one of these twice. */
  default void takesOnly(String... names) {
    List<String> given = queryNames();
    for (String name : given) {
      if (Stream.of(names).noneMatch(name::equalsIgnoreCase)) {
        throw Problem.badRequest(
            "'%s' is no parameter of this request's query, which takes %s."
                .formatted(name, names.length == 0 ? "none" : "only " + String.join(", ", names)));
      } else if (given.stream().filter(name::equalsIgnoreCase).count() > 1) {
        throw Problem.badRequest("'" + name + "' is given twice.");
      }
    }
  }

  /** A header given on several lines comes joined by commas, in order. */
  @Nullable String header(String name);

  /** Sends the answer. Only the first counts. */
  void respond(Response response);

  /** Whether {@link #respondInPart} may be used. */
  default boolean canRespondInParts() {
    return false;
  }

  /**
   * Sends the next piece of an answer, under the first piece's status and headers. {@link #respond}
   * sends the last, or breaks the answer off if it gives an error.
   */
  default void respondInPart(Response part) {
    throw new UnsupportedOperationException("this exchange takes only a whole answer");
  }

  /**
   * The body is no longer needed, and the handler itself bounds how many requests it keeps waiting.
   * So it leaves the door, and a token holder is no longer charged for it.
   */
  default void forgetBody() {}

  /** The same exchange, with a last say over whatever answer it is given. */
  default Exchange amending(UnaryOperator<Response> amendment) {
    return new AmendedExchange(this, amendment);
  }

  /** The body as one small JSON value, within the limits on a stranger's item. */
  default JsonValue json() {
    return Json.parseItem(body()).sound();
  }

  /** A parameter that must be a whole number, zero or more. Anything else is a 400. */
  default long number(String name) {
    try {
      long value = Long.parseLong(parameter(name));
      if (value >= 0) {
        return value;
      }
    } catch (NumberFormatException absentOrNoNumber) {
      // The same refusal as for a negative number.
    }
    throw Problem.badRequest("'" + name + "' must be a whole number, zero or more.");
  }

  /** Like {@link #number(String)}, for a parameter that may be left out. */
  default long number(String name, long ifAbsent) {
    return parameter(name) == null ? ifAbsent : number(name);
  }

  /** Runs the rest of a handler once a value has come, answering for either if it fails. */
  default <T> void after(CompletableFuture<T> value, Consumer<T> rest) {
    var _ =
        value.whenComplete(
            (_, _) ->
                guard(
                    () -> {
                      if (value.isCompletedExceptionally()
                          && value.exceptionNow() instanceof Problem problem) {
                        throw problem;
                      }
                      rest.accept(value.join());
                    }));
  }

  /** Runs part of a handler, answering for it if it throws. */
  default void guard(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException thrown) {
      respond(Problem.of(thrown).response());
    }
  }
}
