/** The record of the entries that a lane has written off. */
package org.tallyway.archive.loss;
