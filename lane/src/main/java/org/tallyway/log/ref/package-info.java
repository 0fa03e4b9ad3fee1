/** When a decision that names another by its {@code ref} may go to a bank. It does no I/O. */
package org.tallyway.log.ref;
