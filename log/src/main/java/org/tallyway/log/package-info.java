/** The operator's log: it gives decisions their slots, signs receipts, and seals its windows. */
package org.tallyway.log;
