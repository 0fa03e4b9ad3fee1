/** Formats, Merkle trees, receipts, statements and evidence rules. No I/O and no clock. */
package org.tallyway.protocol;
