/** Answering calls: reading under the newest certificate, and passing items on to the leader. */
package org.tallyway.board.serve;
