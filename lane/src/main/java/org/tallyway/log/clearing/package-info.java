/** The part of a lane's replicated state that decides whether a logged decision may be paid yet. */
package org.tallyway.log.clearing;
