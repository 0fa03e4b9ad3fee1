/** One lane's replicated state: its commands, its windows, and who gets which slot. */
package org.tallyway.log.state;
