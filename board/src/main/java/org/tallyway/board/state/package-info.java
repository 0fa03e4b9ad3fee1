/**
 * What the board stores, and how it is laid out on disk. The rules that change it are in {@code
 * rules}.
 */
package org.tallyway.board.state;
