/** Batching without timers. */
package org.tallyway.gateway.flow;
