/** The block: one write to the board, its limits and its bytes. */
package org.tallyway.board.block;
