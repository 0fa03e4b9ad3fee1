/** Limits on what the log pays, and batches that wait for approval. */
package org.tallyway.client.brakes;
