package org.tallyway.log.book;

/**
 * An event of the feed, with the book's time when it was entered.
 *
 * @param utcMs 0 if an earlier release entered it
 */
public record DatedChange(Change change, long utcMs) {}
