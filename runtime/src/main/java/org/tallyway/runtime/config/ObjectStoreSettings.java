package org.tallyway.runtime.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A watch's own object stores. The log's are in its replicated terms instead.
 *
 * @param former stores that are only read, while their objects are moved to the others
 */
public record ObjectStoreSettings(
    List<String> stores, boolean dropLocalCopies, @Nullable List<String> former) {}
