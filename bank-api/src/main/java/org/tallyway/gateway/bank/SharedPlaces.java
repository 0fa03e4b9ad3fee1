package org.tallyway.gateway.bank;

import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;

/**
 * The requests with transfers that several senders together may have out. Any loop may take one.
 */
public interface SharedPlaces {
  /** For senders whose own shares add up to no more than the bank allows. */
  SharedPlaces NOT_NEEDED = (_, taken) -> taken.accept(Optional.of(() -> {}));

  /** Gives the loop what frees the place, or nothing. It may do so inside the call. */
  void take(Loop loop, Consumer<Optional<Runnable>> taken);
}
