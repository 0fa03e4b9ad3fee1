/** Transfers to Stripe Connect accounts, through Stripe's own library. */
package org.tallyway.gateway.bank.stripe;
