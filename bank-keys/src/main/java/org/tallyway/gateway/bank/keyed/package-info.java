/** Banks that take one transfer a request, under an idempotency key that expires. */
package org.tallyway.gateway.bank.keyed;
