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

  private final String detail;

  OwnWait(String detail) {
    this.detail = detail;
  }

  public static Optional<OwnWait> in(PaymentResult.Retry retry) {
    return Arrays.stream(values()).filter(each -> each.detail.equals(retry.detail())).findFirst();
  }

  public PaymentResult.Retry answer() {
    return new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, detail, RETRY_AFTER_MILLIS);
  }
}
