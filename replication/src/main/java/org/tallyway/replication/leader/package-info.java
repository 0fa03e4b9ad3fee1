/** What a leader does for one term: feed the followers, count their answers, change members. */
package org.tallyway.replication.leader;
