/** What others ask of a watch: its vouches, and the filing of a worker's demands. */
@NullMarked
package org.tallyway.client.watch;

import org.jspecify.annotations.NullMarked;
