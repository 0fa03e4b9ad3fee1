/** The pieces of a lane's journal of ids, and a watch's copy of them. */
package org.tallyway.archive.journal;
