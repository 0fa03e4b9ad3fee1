/** What a replica is handed from outside, so that it runs unchanged under a simulator. */
package org.tallyway.replication.world;
