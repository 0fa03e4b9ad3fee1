/** The index that gives each decision id one slot for ever. */
package org.tallyway.log.ids;
