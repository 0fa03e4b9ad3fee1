/** The leader's work: keeping items waiting in fair order, and bundling them into paced blocks. */
package org.tallyway.board.lead;
