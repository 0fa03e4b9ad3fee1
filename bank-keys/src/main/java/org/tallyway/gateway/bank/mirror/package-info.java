/** The adapter for a shadow run, which moves no money and reports what an old system did. */
package org.tallyway.gateway.bank.mirror;
