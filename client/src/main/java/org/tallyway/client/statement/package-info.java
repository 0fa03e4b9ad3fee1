/** An account's complete history: fetching it, saving it, and checking a saved one offline. */
package org.tallyway.client.statement;
