package org.tallyway.runtime.http;

/** What a caller's token allows. The order is part of the stored format. */
public enum Scope {
  /** Look-ups, lists and feeds. */
  READ,
  /** Decisions and payouts. Only this scope gets a receipt that can be paid. */
  PAY,
  CANCEL,
  /** Stopping the money. */
  FREEZE,
  /** Letting money go that was stopped. */
  APPROVE,
  /** Tokens, limits, pauses and object stores. */
  ADMIN,
  /** Making workers' links, which open their accounts for good. */
  PASSBOOK
}
