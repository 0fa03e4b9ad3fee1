/** The JSON of demands, evidence and convictions, as the board and the watches serve it. */
package org.tallyway.client.board.json;
