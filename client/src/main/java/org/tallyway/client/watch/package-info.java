/** What others ask of a watch: its vouches, and the filing of a worker's demands. */
package org.tallyway.client.watch;
