/** The payment side's record of which receipts are spent. */
package org.tallyway.ledger;
