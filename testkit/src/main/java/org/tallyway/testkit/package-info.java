/** A simulated clock, loops and stores, for tests that run production cores on one thread. */
package org.tallyway.testkit;
