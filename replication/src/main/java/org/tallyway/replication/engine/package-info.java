/** The replica itself: it joins consensus, the safe restart, the log and the role's machine. */
package org.tallyway.replication.engine;
