/** The operator's log: slots, receipts and seals. */
package org.tallyway.log;
