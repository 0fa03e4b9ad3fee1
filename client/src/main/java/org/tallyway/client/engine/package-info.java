/**
 * What a payout engine uses: decisions to receipts, and receipts to payments, with safe retries.
 */
package org.tallyway.client.engine;
