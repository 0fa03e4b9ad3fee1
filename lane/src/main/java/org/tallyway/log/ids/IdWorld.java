package org.tallyway.log.ids;

import java.util.concurrent.Executor;
import org.tallyway.objects.StoredObjects;
import org.tallyway.runtime.store.Directory;

/**
 * What the index of ids is handed, besides the store that it shares with the book.
 *
 * @param prints holds the fingerprints
 * @param objects holds the volumes
 * @param merger closes volumes and merges fingerprints, which takes up to seconds at a time
 */
public record IdWorld(
    int lane, IdSizes sizes, Directory prints, StoredObjects objects, Executor merger) {}
