/** The watch as a process: its disk, sockets and HTTP routes. */
package org.tallyway.watch.node;
