/** A decision's way from a request to its receipt. */
package org.tallyway.log.issue;
