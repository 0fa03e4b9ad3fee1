/** The commands of whoever runs a watch. */
package org.tallyway.cli.watch;
