/** The {@code status} command: what the board certifies, what the nodes say, and what to do. */
package org.tallyway.cli.status;
