/** Takes logged decisions to the gateways, and each to its end. It reads no request. */
package org.tallyway.log.dispatch;
