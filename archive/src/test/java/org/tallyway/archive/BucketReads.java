package org.tallyway.archive;

import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.Directory;

/** Counts the reads of single buckets' records in a directory, and lets a test act after one. */
public final class BucketReads {
  public final AtomicInteger count = new AtomicInteger();
  private final AtomicReference<Runnable> afterNext = new AtomicReference<>(() -> {});

  public Directory in(Directory directory) {
    return after(
        Directory.class,
        directory,
        (_, result) -> result instanceof AppendFile file ? in(file) : result);
  }

  /** It runs on the thread that has read. */
  public void afterNext(Runnable action) {
    afterNext.set(action);
  }

  private AppendFile in(AppendFile file) {
    return after(
        AppendFile.class,
        file,
        (method, result) -> {
          if (method.equals("readInto")) {
            count.incrementAndGet();
            afterNext.getAndSet(() -> {}).run();
          }
          return result;
        });
  }

  private static <T> T after(Class<T> type, T target, BiFunction<String, Object, Object> then) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                then.apply(method.getName(), method.invoke(target, arguments))));
  }
}
