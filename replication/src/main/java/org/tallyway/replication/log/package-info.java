/** One node's copy of the group's log: its outline in memory, and its entries on heap and disk. */
package org.tallyway.replication.log;
