/** Everything for trials: a bank, a local cluster, a crooked operator and load. */
package org.tallyway.sandbox;
