/** Takes decisions from a request to their slots. It calls no gateway. */
package org.tallyway.log.intake;
