/** Who a node presents itself as, and whom it believes. */
package org.tallyway.runtime.tls;
