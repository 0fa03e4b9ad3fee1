/** How a lane gets back what its own disks have lost, from its peers and the watches. */
package org.tallyway.log.recovery;
