/** Reading from and writing to the board, with every reply checked against its certificate. */
package org.tallyway.client.board;
