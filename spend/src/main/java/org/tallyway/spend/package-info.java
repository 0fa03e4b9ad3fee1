/**
 * The rules by which a receipt is paid at most once, with no I/O and no clock. The ledger and the
 * gateways carry them out, and {@code spend/README.md} gives the argument.
 */
package org.tallyway.spend;
