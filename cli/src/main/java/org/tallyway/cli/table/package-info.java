/** The one reader of the tables that people give to commands, with the guards that all pass. */
package org.tallyway.cli.table;
