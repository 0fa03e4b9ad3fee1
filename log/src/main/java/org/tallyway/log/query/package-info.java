/** Answers questions about logged decisions. It pays nothing. */
package org.tallyway.log.query;
