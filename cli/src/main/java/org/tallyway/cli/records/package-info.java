/** The commands that ask the operator's index: searches, lists, totals and export. */
package org.tallyway.cli.records;
