/** The replicated rules by which a receipt is spent at most once. */
package org.tallyway.ledger.rules;
