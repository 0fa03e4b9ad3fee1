/** Streams of checksummed records that span many files. */
package org.tallyway.archive.store;
