/** The seven-party board: bonds, windows, demands and convictions. */
package org.tallyway.board;
