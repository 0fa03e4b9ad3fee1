/**
 * A whole deployment in one directory, each node its own process: what {@code tallyway up} runs.
 */
package org.tallyway.sandbox.cluster;
