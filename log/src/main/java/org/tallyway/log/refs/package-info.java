/** Judges decisions that name others, and returns verdicts. It pays nothing. */
package org.tallyway.log.refs;
