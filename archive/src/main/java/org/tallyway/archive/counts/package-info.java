/** A lane's map from tag to count, in memory, with the journal that rebuilds it. */
package org.tallyway.archive.counts;
