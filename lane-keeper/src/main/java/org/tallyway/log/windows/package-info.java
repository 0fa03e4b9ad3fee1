/** Keeps windows reserved ahead, closes them, and gets their seals to the board in time. */
package org.tallyway.log.windows;
