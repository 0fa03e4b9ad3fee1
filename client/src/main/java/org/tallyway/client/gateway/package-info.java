/** The gateway's HTTP API: its results, and a client for it. */
package org.tallyway.client.gateway;
