/** Calls between nodes: binary frames, multiplexed over mutual TLS. */
package org.tallyway.runtime.rpc;
