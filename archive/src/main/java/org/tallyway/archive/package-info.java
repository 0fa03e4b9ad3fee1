/** A lane's sealed history on disk: entries, hash tiles and the counts map. */
package org.tallyway.archive;
