/** Turning each node's signature on a block's result into a certificate. */
package org.tallyway.board.certify;
