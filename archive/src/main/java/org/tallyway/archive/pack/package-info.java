/** Closed history as immutable objects, which may lie in an object store. */
package org.tallyway.archive.pack;
