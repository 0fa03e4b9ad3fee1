package org.tallyway.gateway.bank.stripe;

import com.stripe.exception.StripeException;
import com.stripe.model.StripeCollection;
import com.stripe.model.Transfer;
import com.stripe.model.TransferReversal;
import com.stripe.param.TransferReversalCreateParams;
import com.stripe.param.TransferReversalListParams;
import com.stripe.service.V1Services;
import java.util.List;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.gateway.bank.keyed.Word;

/** Tells the reversals that were claw-backs from those that are returns, by their metadata. */
final class OwnReversals {
  private static final String CLAWBACK = "clawback";
  private static final long IN_PAGE = 100;

  private OwnReversals() {}

  static TransferReversalCreateParams of(Attempt attempt, long minor, String description) {
    return TransferReversalCreateParams.builder()
        .setAmount(minor)
        .setDescription(description)
        .putMetadata(CLAWBACK, Provider.keyOf(attempt))
        .build();
  }

  /** Whether the transfer shows all of its reversals. It shows the newest ten. */
  static boolean areAllShown(Transfer transfer) {
    return transfer.getReversals() == null
        || !Boolean.TRUE.equals(transfer.getReversals().getHasMore());
  }

  static List<TransferReversal> shownBy(Transfer transfer) {
    return transfer.getReversals() == null ? List.of() : transfer.getReversals().getData();
  }

  static boolean shows(Transfer transfer, Attempt attempt) {
    return shownBy(transfer).stream().anyMatch(each -> keyOf(each).equals(Provider.keyOf(attempt)));
  }

  /** Looks among more of them than the transfer shows. Makes one request, and blocks. */
  static Word seek(V1Services stripe, Transfer transfer, Attempt attempt) throws StripeException {
    StripeCollection<TransferReversal> newest =
        stripe
            .transfers()
            .reversals()
            .list(transfer.getId(), TransferReversalListParams.builder().setLimit(IN_PAGE).build());
    if (newest.getData().stream().anyMatch(each -> keyOf(each).equals(Provider.keyOf(attempt)))) {
      return new Word.Executed();
    }
    return newest.getHasMore()
        ? new Word.Unknown("has too many reversals of one transfer to show " + attempt.reference())
        : new Word.NotFound();
  }

  static long minorAmong(List<TransferReversal> reversals) {
    return reversals.stream()
        .filter(each -> !keyOf(each).isEmpty())
        .mapToLong(TransferReversal::getAmount)
        .sum();
  }

  private static String keyOf(TransferReversal reversal) {
    return reversal.getMetadata() == null ? "" : reversal.getMetadata().getOrDefault(CLAWBACK, "");
  }
}
