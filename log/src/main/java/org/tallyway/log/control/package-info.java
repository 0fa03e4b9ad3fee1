/** Cancels and resumes payouts, by changing the book. It pays nothing. */
package org.tallyway.log.control;
