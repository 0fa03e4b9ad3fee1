/** The rule that keeps a node with an old or empty disk from undoing what it once confirmed. */
package org.tallyway.replication.restart;
