package org.tallyway.gateway.doubt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.tallyway.client.gateway.FileState;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.SlotState;

/** Asks the ledger which transfers have left in a file, so any gateway gives the same answer. */
public final class FetchedFiles {
  private FetchedFiles() {}

  /** It changes nothing. Use it on the ledger client's loop. */
  public static void read(LedgerApi ledger, List<SlotId> slots, Consumer<List<FileState>> done) {
    var states = new ArrayList<>(Collections.nCopies(slots.size(), FileState.UNKNOWN));
    Runnable heard = Countdown.of(slots.size() + 1, () -> done.accept(states));
    for (int i = 0; i < slots.size(); i++) {
      int place = i;
      readOne(
          ledger,
          slots.get(place),
          state -> {
            states.set(place, state);
            heard.run();
          });
    }
    heard.run();
  }

  private static void readOne(LedgerApi ledger, SlotId slot, Consumer<FileState> done) {
    ledger.look(
        slot,
        reply -> {
          if (reply.orElse(null) instanceof SlotState.Held(OpenClaim held)) {
            var question =
                new Departure(
                    new HeldAttempt(slot, held.attempt()),
                    held.bank(),
                    Departure.UNNAMED,
                    Departure.UNNAMED);
            ledger.depart(
                ledger.shardOf(slot),
                List.of(question),
                names ->
                    done.accept(names.map(all -> of(all.getFirst())).orElse(FileState.UNKNOWN)));
          } else {
            done.accept(reply.isPresent() ? FileState.NOT_FETCHED : FileState.UNKNOWN);
          }
        });
  }

  private static FileState of(String name) {
    return Departure.isHandedOver(name) ? FileState.FETCHED : FileState.NOT_FETCHED;
  }
}
