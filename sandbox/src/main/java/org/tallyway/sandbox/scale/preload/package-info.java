/** Gives a new sandbox deployment a long history, offline. */
package org.tallyway.sandbox.scale.preload;
