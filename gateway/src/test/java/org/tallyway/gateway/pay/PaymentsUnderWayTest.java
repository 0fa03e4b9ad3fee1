package org.tallyway.gateway.pay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.Priority;

class PaymentsUnderWayTest {
  @Test
  void aShortBulkListInTheQueueDoesNotKeepALongOneOut() {
    var underWay = new PaymentsUnderWay(10_000);

    assertThat(underWay.admit(Priority.BULK, 100)).isTrue();
    assertThat(underWay.admit(Priority.BULK, 10_000)).isTrue();
    assertThat(underWay.admit(Priority.BULK, 100)).isFalse();
  }
}
