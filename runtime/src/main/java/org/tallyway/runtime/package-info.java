/** What every process needs: HTTP, TLS, configuration, metrics and checksummed storage. */
package org.tallyway.runtime;
