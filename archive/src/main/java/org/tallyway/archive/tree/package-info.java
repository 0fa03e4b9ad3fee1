/** Merkle trees whose hashes are stored in tiles. */
package org.tallyway.archive.tree;
