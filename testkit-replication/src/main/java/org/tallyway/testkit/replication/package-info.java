/** A group with a perfect network and no elections, for testing the rules of a role. */
package org.tallyway.testkit.replication;
