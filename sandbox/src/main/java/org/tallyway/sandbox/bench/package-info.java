/** The load generator: open loop, over the public HTTP API, with every answer checked. */
package org.tallyway.sandbox.bench;
