/** The evidence that early grants left on a replica's disk, in releases that made them. */
package org.tallyway.ledger.early;
