/** The {@code tallyway} command. */
package org.tallyway.cli;
