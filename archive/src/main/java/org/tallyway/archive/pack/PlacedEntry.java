package org.tallyway.archive.pack;

/** An entry, its slot, and its position in the stream of entries, which packing does not change. */
public record PlacedEntry(long slot, long position, StoredEntry stored) {}
