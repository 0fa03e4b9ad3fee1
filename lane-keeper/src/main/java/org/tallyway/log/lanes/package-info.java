/** How a node reaches the other lanes, and how an added lane takes its ids over from them. */
package org.tallyway.log.lanes;
