/** The ids' fingerprints, on a replica's own disk. They rule out a new id with one read. */
package org.tallyway.log.ids.prints;
