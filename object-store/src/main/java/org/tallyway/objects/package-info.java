/** Immutable objects, kept in a node's own folder and in object stores. */
package org.tallyway.objects;
