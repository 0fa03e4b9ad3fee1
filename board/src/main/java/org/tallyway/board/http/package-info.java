/** The board's public port: the JSON API, and the binary calls. */
package org.tallyway.board.http;
