/** The board's binary calls, shared by its clients and its nodes, and the ways to carry them. */
package org.tallyway.client.board.wire;
