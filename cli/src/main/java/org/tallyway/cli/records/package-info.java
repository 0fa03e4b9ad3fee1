/** The commands that ask the operator's index: search, totals and export. */
package org.tallyway.cli.records;
