/** How claims are kept: a page for each run of slots, behind a write-back cache. */
package org.tallyway.ledger.store;
