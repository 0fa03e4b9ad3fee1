/** Checks a receipt, claims it and hands it to the bank at most once. */
package org.tallyway.gateway;
