/** The commands for tokens, freezes and the audit feed. */
package org.tallyway.cli.control;
