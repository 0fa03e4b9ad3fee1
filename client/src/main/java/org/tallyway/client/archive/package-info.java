/** Reading a lane's sealed history from log nodes and watches. */
package org.tallyway.client.archive;
