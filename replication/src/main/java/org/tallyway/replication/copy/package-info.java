/** Catch-up and repair: streaming a peer's exported files, checksummed and throttled. */
package org.tallyway.replication.copy;
