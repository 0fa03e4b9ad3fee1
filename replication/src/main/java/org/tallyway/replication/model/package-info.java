/** The values that a group's log is made of, and their bytes. */
package org.tallyway.replication.model;
