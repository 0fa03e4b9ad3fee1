/** Auditing one lane: what passes, what is wrong, and how each wrong is proven. */
package org.tallyway.watch.audit;
