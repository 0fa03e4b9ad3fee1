/** What people do to a running log: tokens, freezes, and the feed of their acts. */
package org.tallyway.client.control;
