/** The ways to the gateways, to the book and to stored receipts. It never decides what to pay. */
package org.tallyway.log.link;
