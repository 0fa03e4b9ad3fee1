/** What every command shares: options, output, errors and exit codes. */
package org.tallyway.cli.shell;
