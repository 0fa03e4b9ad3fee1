/** Proofs saved as JSON, whose readable fields are all checked against the proofs beside them. */
package org.tallyway.client.saved;
