package org.tallyway.gateway.bank.keyed;

import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;

/** The transfers that all gateways together may have out at a provider. Any loop may take one. */
public interface SharedPlaces {
  /** For gateways whose own shares add up to no more than the provider allows. */
  SharedPlaces NOT_NEEDED = (_, taken) -> taken.accept(Optional.of(() -> {}));

  /** Gives the loop what frees the place, or nothing. It may do so inside the call. */
  void take(Loop loop, Consumer<Optional<Runnable>> taken);
}
