package org.tallyway.gateway.bank.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.StripeCollection;
import com.stripe.model.Transfer;
import com.stripe.param.TransferListParams;
import com.stripe.service.V1Services;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The transfers that bear a payment's reference. Anyone with the key can add one, and copy the
 * metadata too. A copy is made after its original, so an attempt's own transfer is the oldest that
 * bears its number.
 *
 * @param originals one for each attempt. There are none if the group is too long to show them.
 */
record TransferGroup(List<Transfer> originals, boolean isEmpty) {
  static final String ATTEMPT = "attempt";

  private static final long LONGEST = 100;

  /** Makes one request, and blocks. */
  static TransferGroup read(V1Services stripe, String reference) throws StripeException {
    StripeCollection<Transfer> newestFirst =
        stripe
            .transfers()
            .list(
                TransferListParams.builder().setTransferGroup(reference).setLimit(LONGEST).build());
    var byAttempt = new LinkedHashMap<String, Transfer>();
    if (!newestFirst.getHasMore()) {
      newestFirst.getData().forEach(transfer -> byAttempt.put(attemptOf(transfer), transfer));
    }
    byAttempt.remove("");
    return new TransferGroup(List.copyOf(byAttempt.values()), newestFirst.getData().isEmpty());
  }

  /** Empty if it bears none. */
  static String attemptOf(Transfer transfer) {
    return transfer.getMetadata() == null
        ? ""
        : Objects.requireNonNullElse(transfer.getMetadata().get(ATTEMPT), "");
  }

  Optional<Transfer> of(String attempt) {
    return originals.stream().filter(transfer -> attemptOf(transfer).equals(attempt)).findFirst();
  }
}
