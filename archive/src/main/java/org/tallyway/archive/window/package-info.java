/** Windows on disk: their entries, their hash tiles, and the index from ordinal to entry. */
package org.tallyway.archive.window;
