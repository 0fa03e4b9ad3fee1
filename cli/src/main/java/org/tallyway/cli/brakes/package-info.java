/** The commands for limits and batches. */
package org.tallyway.cli.brakes;
