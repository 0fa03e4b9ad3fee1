/** The operator's index, which follows every lane and answers searches, totals and exports. */
package org.tallyway.records;
