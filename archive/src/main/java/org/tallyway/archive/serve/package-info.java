/** The public HTTP routes over a node's archives, the same on a log node and a watch. */
package org.tallyway.archive.serve;
