/** Strict JSON that streams from item to item, with no reflection and few classes to load. */
package org.tallyway.runtime.json;
