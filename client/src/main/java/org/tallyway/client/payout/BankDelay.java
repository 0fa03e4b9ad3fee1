package org.tallyway.client.payout;

/** What stops a bank's payouts for now. They leave by themselves once it is over. */
public enum BankDelay {
  /** A freeze is in force. */
  BANK_FROZEN,
  /** The gateways last said that they cannot give the bank a transfer. */
  BANK_DOWN
}
