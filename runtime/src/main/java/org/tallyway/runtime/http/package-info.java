/** The HTTP server and client, and the list requests that every role's API is made of. */
package org.tallyway.runtime.http;
