/** The adapter interface that banks are reached through, and the adapters. */
package org.tallyway.gateway.bank;
