/** Search, totals and export, and what the index that serves them reads from the log. */
package org.tallyway.client.records;
