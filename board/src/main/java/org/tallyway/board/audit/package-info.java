/** A party's own check of the blocks that a board node keeps. */
package org.tallyway.board.audit;
