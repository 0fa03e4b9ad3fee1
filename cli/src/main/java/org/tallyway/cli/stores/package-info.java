/** The commands about the log's object stores. */
package org.tallyway.cli.stores;
