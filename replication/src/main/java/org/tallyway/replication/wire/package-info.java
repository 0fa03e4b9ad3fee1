/** What the replicas of a group say to each other. Any message may be lost, late or repeated. */
package org.tallyway.replication.wire;
