/** Copying a lane's sealed windows from sources that are not trusted. */
package org.tallyway.watch.mirror;
