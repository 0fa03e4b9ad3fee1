package org.tallyway.runtime.http;

/** A client's connections to one server, and the calls that wait for one. */
interface Pool {
  int MAX_WAITING_CALLS = 1 << 16;

  void submit(Call call);

  /** See {@link HttpClient#isBackedUp}. */
  default boolean isBackedUp(Runnable cleared) {
    return false;
  }

  /** See {@link HttpClient#prepare}. */
  default void prepare() {}

  /** See {@link HttpClient#pushedBackNanos}. */
  default long pushedBackNanos() {
    return 0;
  }

  void close();
}
