/** Who may call the log, what they have ordered, and the freezes that stop the money. */
package org.tallyway.log.callers;
