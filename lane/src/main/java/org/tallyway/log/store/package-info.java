/** A lane's files, written behind the state machine: the archive, and the id index. */
package org.tallyway.log.store;
