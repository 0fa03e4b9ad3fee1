/** The write-ahead log: checksummed frames in recycled files, one frame for each sync. */
package org.tallyway.replication.wal;
