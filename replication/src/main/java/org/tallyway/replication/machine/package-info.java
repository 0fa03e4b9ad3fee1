/** The role's state machine: applying the log to it, persisting it, and replacing its files. */
package org.tallyway.replication.machine;
