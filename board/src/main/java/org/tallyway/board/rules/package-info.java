/**
 * What each item of a block does to the state. Every node runs these rules, and gets one result.
 */
package org.tallyway.board.rules;
