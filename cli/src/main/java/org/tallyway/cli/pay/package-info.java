/** The commands that stream a file of decisions to receipts, and receipts to payments. */
package org.tallyway.cli.pay;
