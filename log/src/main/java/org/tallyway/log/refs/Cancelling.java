package org.tallyway.log.refs;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.link.CancelRequest;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.query.Questions;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/** Tells the lanes' books of cancellations, and makes those that the log itself decides on. */
public record Cancelling(Questions questions, Gateways gateways) {
  public static final RpcMethod REMEMBER = RpcMethod.of("log.payouts.cancelling", Role.LOG);

  /**
   * Puts cancellations in their lanes' books. That must come before the ledger hears of them, since
   * a rollback may take them from it. It fails as {@link Questions} does.
   */
  public CompletableFuture<?> note(Collection<SlotId> slots) {
    return Questions.all(
        slots.stream().collect(groupingBy(SlotId::lane, TreeMap::new, toList())).entrySet().stream()
            .map(
                own ->
                    questions.ask(
                        own.getKey(),
                        REMEMBER,
                        out -> out.list(own.getValue(), (to, each) -> to.number(each.slot()))))
            .toList());
  }

  /**
   * Cancels receipts, given by their slots, unless a lane does not take the news. It never fails,
   * and a later look-up says what came of it.
   */
  public CompletableFuture<?> noteAndCancel(
      Loop loop, SequencedMap<SlotId, String> receipts, CancelRequest.Effort effort) {
    if (receipts.isEmpty() || !gateways.areKnown()) {
      return CompletableFuture.completedFuture(true);
    }
    return note(receipts.keySet())
        .thenComposeAsync(
            _ -> CancelRequest.send(gateways, loop, List.copyOf(receipts.values()), effort), loop)
        .exceptionally(_ -> List.of());
  }

  /** The receipts of these payouts, for {@link #noteAndCancel}. */
  static SequencedMap<SlotId, String> receiptsOf(List<Payout> payouts) {
    SequencedMap<SlotId, String> receipts = new LinkedHashMap<>();
    payouts.forEach(each -> receipts.put(new SlotId(each.lane(), each.slot()), each.receipt()));
    return receipts;
  }
}
