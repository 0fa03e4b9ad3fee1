/** Seeing demands and evidence through on the board, and answering the demands of others. */
package org.tallyway.client.demand;
