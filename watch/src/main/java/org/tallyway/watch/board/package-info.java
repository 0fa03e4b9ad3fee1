/** The watch's dealings with the board. */
package org.tallyway.watch.board;
