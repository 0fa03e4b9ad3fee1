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
  @SuppressWarnings("unchecked")
  static <T> T before(Class<? super T> type, T target, String method, Consumer<Object[]> step) {
    return (T)
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, called, arguments) -> {
              if (called.getName().equals(method)) {
                step.accept(arguments);
              }
              try {
                return called.invoke(target, arguments);
              } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
              }
            });
  }
}
