package org.tallyway.log;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Plants a bug, by changing the one argument of one of an object's methods. */
final class Tampering {
  private Tampering() {}

  @SuppressWarnings("unchecked")
  static <T, A> T with(Class<? super T> type, T target, String method, UnaryOperator<A> change) {
    return before(type, target, method, arguments -> arguments[0] = change.apply((A) arguments[0]));
  }

  /** Shows each call's arguments to a step that comes first. */
  static <T> T before(Class<? super T> type, T target, String method, Consumer<Object[]> step) {
    return around(type, target, method, step, UnaryOperator.identity());
  }

  /** Changes what each call returns. */
  @SuppressWarnings("unchecked")
  static <T, R> T after(Class<? super T> type, T target, String method, UnaryOperator<R> change) {
    return around(type, target, method, _ -> {}, result -> change.apply((R) result));
  }

  @SuppressWarnings("unchecked")
  private static <T> T around(
      Class<? super T> type,
      T target,
      String method,
      Consumer<Object[]> step,
      UnaryOperator<Object> change) {
    return (T)
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, called, arguments) -> {
              boolean chosen = called.getName().equals(method);
              if (chosen) {
                step.accept(arguments);
              }
              try {
                Object result = called.invoke(target, arguments);
                return chosen ? change.apply(result) : result;
              } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
              }
            });
  }
}
