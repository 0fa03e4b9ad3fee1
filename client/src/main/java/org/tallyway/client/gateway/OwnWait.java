package org.tallyway.client.gateway;

import java.util.Arrays;
import java.util.Optional;

/**
 * Why one payment waits while its bank may take others. Released clients refuse a reason that they
 * do not know, so each is a {@code bank_down} with a detail of its own.
 */
public enum OwnWait {
  REFUSED("The bank has refused this transfer, and it waits to be tried again."),
  UNFUNDED("The funding account cannot cover this transfer.");

  private static final long RETRY_AFTER_MILLIS = 500;

  private static final String BEFORE_CODE = " Its code may be about the payer or the payee: ";

  private final String detail;

  OwnWait(String detail) {
    this.detail = detail;
  }

  public static Optional<OwnWait> in(PaymentResult.Retry retry) {
    return Arrays.stream(values())
        .filter(each -> retry.detail().startsWith(each.detail))
        .findFirst();
  }

  /** The bank's code, if it fits either side and the bank has paid others since. */
  public static Optional<String> unclearCodeIn(PaymentResult.Retry retry) {
    String start = REFUSED.detail + BEFORE_CODE;
    return Optional.of(retry.detail())
        .filter(detail -> detail.startsWith(start))
        .map(detail -> detail.substring(start.length()));
  }

  /** An answer that gives such a code, if this is a refusal. */
  public PaymentResult.Retry answer(Optional<String> unclearCode) {
    String more = unclearCode.filter(_ -> this == REFUSED).map(BEFORE_CODE::concat).orElse("");
    return new PaymentResult.Retry(
        PaymentResult.Delay.BANK_DOWN, detail + more, RETRY_AFTER_MILLIS);
  }

  public PaymentResult.Retry answer() {
    return answer(Optional.empty());
  }
}
