/** Payments in doubt: the sweep that settles them with the bank, and what a person can do. */
package org.tallyway.gateway.doubt;
