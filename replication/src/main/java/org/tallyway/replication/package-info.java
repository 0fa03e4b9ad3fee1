/** Raft with a safe restart, behind one narrow interface. */
package org.tallyway.replication;
