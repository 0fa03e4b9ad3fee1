/** Batching, joining and failover, for callbacks on one loop. */
package org.tallyway.runtime.flow;
