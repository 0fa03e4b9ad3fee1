/** How limits and batches are set, approved and kept in step across lanes. */
package org.tallyway.log.brakes;
