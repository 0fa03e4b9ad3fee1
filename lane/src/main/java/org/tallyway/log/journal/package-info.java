/** The journal of ids, from which a lane's index of ids and its book can be rebuilt. */
package org.tallyway.log.journal;
