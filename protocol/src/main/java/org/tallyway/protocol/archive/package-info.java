/** What the servers of a lane's history and their clients send each other. */
package org.tallyway.protocol.archive;
