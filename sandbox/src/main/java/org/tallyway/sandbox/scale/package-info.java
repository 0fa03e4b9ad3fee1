/** Scenarios that load a sandbox cluster at full size, and check every answer. */
package org.tallyway.sandbox.scale;
