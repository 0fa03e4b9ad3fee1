/** Gives the log's core its real threads, disk and sockets. */
package org.tallyway.log.node;
