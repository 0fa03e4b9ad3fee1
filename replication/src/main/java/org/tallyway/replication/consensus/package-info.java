/**
 * The only code that knows MicroRaft. It decides elections, matches logs and applies the commit and
 * membership rules; entries are stored and sent by the rest of this module.
 */
package org.tallyway.replication.consensus;
