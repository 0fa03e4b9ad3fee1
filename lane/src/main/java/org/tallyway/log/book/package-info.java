/** What became of each decision, as the lane keeps it on disk. */
package org.tallyway.log.book;
