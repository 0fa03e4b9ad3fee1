package org.tallyway.runtime.store;

/** What came of reading part of an object. */
public sealed interface ObjectRead<T> {
  record Found<T>(T value) implements ObjectRead<T> {}

  /** A place that may hold a sound copy gave no answer. Try later, and repair nothing. */
  record Unavailable<T>(String reason) implements ObjectRead<T> {}

  /** Every place answered, and none has the object. */
  record Missing<T>() implements ObjectRead<T> {}

  /** Every place answered, and each copy that exists has the wrong bytes. */
  record Damaged<T>(String reason) implements ObjectRead<T> {}
}
