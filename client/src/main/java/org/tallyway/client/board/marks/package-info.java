/** What a lane or a shard records on the board, so that its own old disks cannot mislead it. */
package org.tallyway.client.board.marks;
