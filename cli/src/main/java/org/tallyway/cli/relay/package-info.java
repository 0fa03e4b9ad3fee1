/** Posts the log's feed of events to a webhook. */
package org.tallyway.cli.relay;
