/** The commands that deal with the board: the bond, the signing key, and a party's audit. */
package org.tallyway.cli.board;
